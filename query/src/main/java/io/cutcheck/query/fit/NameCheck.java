package io.cutcheck.query.fit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.MapRef;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Json;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Span;
import io.cutcheck.query.SpellingHint;
import io.cutcheck.trace.Trace;

/**
 * Checks that every variable, map, field, process and glob of a query exists in the run, so that a
 * typo can't pass for "never held".
 */
final class NameCheck {
  private static final String UNSET_ADVICE =
      "; if a healthy run may lack it, list it under the query's unset";

  private final RunSchema schema;
  private final Trace trace;
  private final String text;

  NameCheck(RunSchema schema, String text) {
    this.schema = schema;
    this.trace = schema.trace();
    this.text = text;
  }

  /** Checks the expression itself, and not its children. */
  void check(Expr expr, ScopedName scope) {
    expr.states().forEach(state -> requireState(state, scope));
    switch (expr) {
      case Expr.VariableOf read -> requireVariable(read);
      case Expr.FieldOf read -> requireField(read);
      case Expr.MapEntry read -> requireMap(read.map());
      case Expr.HasKey read -> requireMap(read.map());
      case Expr.MapSize read -> requireMap(read.map());
      case Expr.StateProperty(_, Expr.Property property, Span span)
          when property == Expr.Property.TS ->
          requireTimestamps(span);
      default -> {}
    }
  }

  void check(Domain domain, ScopedName scope) {
    domain.source().ifPresent(state -> requireState(state, scope));
    if (domain instanceof Domain.PresentKeys || domain instanceof Domain.AllKeys) {
      requireMap(RunSchema.mapOf(domain), domain.span());
    } else if (schema.processes(domain).length == 0) {
      throw new QueryError(
          "no process of this run matches; their names are like "
              + Json.quote(trace.processNames().getFirst()),
          domain.span());
    }
  }

  void requireProcess(String name, Span span) {
    if (trace.processNamed(name) < 0) {
      String hint = SpellingHint.among(name, trace.processNames());
      throw new QueryError("no process " + Json.quote(name) + " in this run" + hint, span);
    }
  }

  private void requireState(StateRef state, ScopedName scope) {
    switch (state) {
      case StateRef.Named(String name, Span span) -> requireProcess(name, span);
      case StateRef.Previous previous -> requireState(previous.state(), scope);
      case StateRef.Receiver(String message, Span span) -> {
        if (((Domain.MessageSet) scope.find(message).domain).stage()
            != Expr.MessageStage.RECEIVED) {
          throw new QueryError(
              "this message may have no receiver in the cut; write \"for %s in received\", or use dst(%1$s)"
                  .formatted(message),
              span);
        }
      }
      case StateRef.Bound _, StateRef.Sender _ -> {}
    }
  }

  private void requireVariable(Expr.VariableOf read) {
    String name = read.variable();
    if (schema.variableType(name) != null) {
      return;
    }
    if (schema.keyType(name) != null) {
      throw new QueryError(
          "%s is a map; read a key, as in %s[k], or use \"k in %2$s\" or len(%2$s)"
              .formatted(Json.quote(name), read.span().in(text)),
          read.span());
    }
    String hint =
        trace.fields().containsKey(name)
            ? "; it is a field of messages"
            : SpellingHint.among(name, trace.variables().keySet());
    throw absent("variable", name, hint.isEmpty() ? UNSET_ADVICE : hint, read.span());
  }

  private void requireField(Expr.FieldOf read) {
    String name = read.field();
    if (schema.fieldType(name) != null) {
      return;
    }
    String hint =
        switch (name) {
          case "src", "from" -> "; the sender is src(" + read.message() + ")";
          case "dst", "to" -> "; the receiver is dst(" + read.message() + ")";
          default ->
              trace.variables().containsKey(name) || trace.maps().containsKey(name)
                  ? "; it is a variable of processes, as in sender(" + read.message() + ")"
                  : SpellingHint.among(name, trace.fields().keySet());
        };
    throw absent("field", name, hint.isEmpty() ? UNSET_ADVICE : hint, read.span());
  }

  private void requireMap(MapRef map) {
    requireMap(map.map(), map.span());
  }

  private void requireMap(String name, Span span) {
    if (schema.keyType(name) != null) {
      return;
    }
    if (trace.variables().containsKey(name)) {
      throw new QueryError(
          Json.quote(name) + " is a plain variable and has no keys; a map is logged as an object",
          span);
    }
    String hint = SpellingHint.among(name, trace.maps().keySet());
    String advice =
        "; if a healthy run may give it no key, declare it by a sample, as in unset = { %s = { k0 = \"\" } }"
            .formatted(Json.quote(name));
    throw absent("map", name, hint.isEmpty() ? advice : hint, span);
  }

  private void requireTimestamps(Span span) {
    if (!trace.timestamps().any()) {
      throw new QueryError(
          "no event of this run has a ts; log one, or compare events with before()", span);
    }
    int event = trace.timestamps().firstBeyond64Bits();
    if (event >= 0) {
      throw new QueryError(
          "the ts at %s does not fit 64 bits; log time in a larger unit"
              .formatted(LeastSkew.placeOf(event, trace)),
          span);
    }
  }

  private QueryError absent(String kind, String name, String wayOut, Span read) {
    Span place =
        read.in(text).endsWith(name) ? new Span(read.end() - name.length(), read.end()) : read;
    return new QueryError("no " + kind + " " + Json.quote(name) + " in this run" + wayOut, place);
  }
}
