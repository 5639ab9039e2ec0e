package io.cutcheck.query.fit;

import static io.cutcheck.trace.ValueType.BOOLEAN;
import static io.cutcheck.trace.ValueType.INTEGER;
import static io.cutcheck.trace.ValueType.STRING;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Envelope;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Json;
import io.cutcheck.query.Near;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Span;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import java.util.List;

/** Checks types strictly, and that every variable, field, process and glob exists in the run. */
final class Types {
  private final Names names;
  private final Trace trace;
  private final String text;

  Types(Names names, String text) {
    this.names = names;
    this.trace = names.trace();
    this.text = text;
  }

  void require(Expr expr, ValueType expected) {
    ValueType found = typeOf(expr);
    if (found != expected) {
      String advice =
          expected == BOOLEAN
              ? "; compare it with something"
              : expected == INTEGER && found == BOOLEAN
                  ? "; use count(...), or (1 if ... else 0)"
                  : "";
      throw new QueryError(
          "expected " + describe(expected) + ", but this is " + describe(found) + advice,
          expr.span());
    }
  }

  private ValueType typeOf(Expr expr) {
    if (expr.states().stream()
            .anyMatch(s -> !(s instanceof StateRef.Bound || s instanceof StateRef.Named))
        || (expr instanceof Expr.EnvelopeOf read && read.part() == Envelope.DELIVERIES)) {
      throw unsupported(expr.span());
    }
    return switch (expr) {
      case Expr.IntegerLiteral _ -> INTEGER;
      case Expr.BooleanLiteral _ -> BOOLEAN;
      case Expr.StringLiteral _ -> STRING;
      case Expr.VariableOf read -> variable(read);
      case Expr.FieldOf read -> field(read);
      case Expr.NameOf name -> {
        requireProcess(name.state());
        yield STRING;
      }
      case Expr.EnvelopeOf envelope -> envelope.part() == Envelope.LOST ? BOOLEAN : STRING;
      case Expr.Not _, Expr.And _, Expr.Or _ -> uniform(expr, BOOLEAN);
      case Expr.Arithmetic _, Expr.Negate _, Expr.Abs _, Expr.Extreme _ -> uniform(expr, INTEGER);
      case Expr.Conditional choice -> {
        ValueType type = typeOf(choice.then());
        require(choice.condition(), BOOLEAN);
        require(choice.otherwise(), type);
        yield type;
      }
      case Expr.Comparison(Relation relation, Expr left, Expr right, _) -> {
        if (relation == Relation.EQUAL || relation == Relation.NOT_EQUAL) {
          requireComparable(left, List.of(right));
        } else {
          uniform(expr, INTEGER);
        }
        yield BOOLEAN;
      }
      case Expr.InList membership -> {
        requireComparable(membership.value(), membership.literals());
        yield BOOLEAN;
      }
      case Expr.Aggregate aggregate -> aggregate(aggregate);
      default -> throw unsupported(expr.span());
    };
  }

  private ValueType uniform(Expr expr, ValueType type) {
    for (Expr operand : expr.children()) {
      require(operand, type);
    }
    return type;
  }

  private void requireComparable(Expr value, List<Expr> others) {
    ValueType type = typeOf(value);
    for (Expr other : others) {
      ValueType otherType = typeOf(other);
      if (otherType != type) {
        throw new QueryError(
            "can't compare " + describe(type) + " with " + describe(otherType), other.span());
      }
      if (type == STRING) {
        requireProcessNames(value, other);
        requireProcessNames(other, value);
      }
    }
  }

  /** A literal that is compared with the name of a process must name one. */
  private void requireProcessNames(Expr name, Expr other) {
    if (Names.branches(name).stream()
        .allMatch(branch -> branch instanceof Expr.NameOf || branch instanceof Expr.EnvelopeOf)) {
      for (Expr branch : Names.branches(other)) {
        if (branch instanceof Expr.StringLiteral(String process, Span span)) {
          requireProcess(new StateRef.Named(process, span));
        }
      }
    }
  }

  private ValueType aggregate(Expr.Aggregate aggregate) {
    if (aggregate.clauses().size() > 1) {
      throw unsupported(aggregate.span());
    }
    Domain domain = aggregate.domain();
    if (!(domain instanceof Domain.Processes
        || domain instanceof Domain.ProcessPairs
        || (domain instanceof Domain.MessageSet set
            && set.stage() == Expr.MessageStage.IN_FLIGHT))) {
      throw unsupported(domain.span());
    }
    if (!(domain instanceof Domain.MessageSet) && names.processes(domain).length == 0) {
      throw new QueryError(
          "no process of this run matches; their names are like "
              + Json.quote(trace.processNames().getFirst()),
          domain.span());
    }
    boolean logical = aggregate.fold() == Fold.ALL || aggregate.fold() == Fold.ANY;
    require(aggregate.body(), logical || aggregate.fold() == Fold.COUNT ? BOOLEAN : INTEGER);
    aggregate.filter().ifPresent(filter -> require(filter, BOOLEAN));
    return logical ? BOOLEAN : INTEGER;
  }

  private ValueType variable(Expr.VariableOf read) {
    requireProcess(read.state());
    String name = read.variable();
    ValueType type = names.variableType(name);
    if (type == null) {
      String hint =
          trace.fields().containsKey(name)
              ? "; it is a field of messages"
              : Near.hint(name, trace.variables().keySet());
      throw absent("variable", name, hint, read.span());
    }
    return type;
  }

  private ValueType field(Expr.FieldOf read) {
    String name = read.field();
    ValueType type = names.fieldType(name);
    if (type == null) {
      String hint =
          switch (name) {
            case "src", "from" -> "; the sender is src(" + read.message() + ")";
            case "dst", "to" -> "; the receiver is dst(" + read.message() + ")";
            default ->
                trace.variables().containsKey(name)
                    ? "; it is a variable of processes"
                    : Near.hint(name, trace.fields().keySet());
          };
      throw absent("field", name, hint, read.span());
    }
    return type;
  }

  private QueryError absent(String kind, String name, String hint, Span read) {
    String wayOut =
        hint.isEmpty() ? "; if a healthy run may lack it, list it under the query's unset" : hint;
    Span place =
        read.in(text).endsWith(name) ? new Span(read.end() - name.length(), read.end()) : read;
    return new QueryError("no " + kind + " " + Json.quote(name) + " in this run" + wayOut, place);
  }

  private void requireProcess(StateRef process) {
    if (process instanceof StateRef.Named(String name, Span span) && trace.processNamed(name) < 0) {
      String hint = Near.hint(name, trace.processNames());
      throw new QueryError("no process " + Json.quote(name) + " in this run" + hint, span);
    }
  }

  private static QueryError unsupported(Span span) {
    return new QueryError("this form can't be decided yet", span);
  }

  private static String describe(ValueType type) {
    return switch (type) {
      case INTEGER -> "an integer";
      case BOOLEAN -> "a boolean";
      case STRING -> "a string";
    };
  }
}
