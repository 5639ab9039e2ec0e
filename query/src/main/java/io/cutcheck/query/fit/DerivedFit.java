package io.cutcheck.query.fit;

import io.cutcheck.query.DerivedVariable;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Json;
import io.cutcheck.query.Query;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Question;
import io.cutcheck.query.Span;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.UnsetType;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Checks a question's derived variables against a run that does not have them yet: names and types.
 */
public final class DerivedFit {
  private DerivedFit() {}

  /** The run's types, with those of the derived variables. */
  public static RunSchema schemaOf(Question question, Trace trace) {
    Map<String, UnsetType> types = new HashMap<>(question.unset());
    question.query().additions().derived().forEach(it -> types.put(it.name(), it.type()));
    return new RunSchema(trace, types);
  }

  /**
   * @throws QueryError if they can't be computed for this run
   */
  public static void require(Question question, Trace trace) {
    Query query = question.query();
    RunSchema schema = schemaOf(question, trace);
    var checker = new TypeChecker(schema, query.text());
    try {
      for (DerivedVariable derived : query.additions().derived()) {
        if (trace.variables().containsKey(derived.name()) || trace.namesMap(derived.name())) {
          throw new QueryError(
              "the run logs a variable %s too; rename the derived one"
                  .formatted(Json.quote(derived.name())),
              derived.span());
        }
      }
      for (DerivedVariable derived : query.additions().derived()) {
        ScopedName event = ScopedName.enter(DerivedVariable.events(derived.span()), null);
        derived.step().ifPresent(step -> checker.require(step, derived.type().value(), event));
        derived.put().ifPresent(put -> requireRows(put, derived.type(), checker, event));
        derived.remove().ifPresent(remove -> requireRows(remove, derived.type(), checker, event));
      }
    } catch (QueryError e) {
      throw query.source().locate(e);
    }
  }

  /** An integer may stand for a key that is a string, as everywhere. */
  private static void requireRows(
      Expr.Aggregate generator, UnsetType type, TypeChecker checker, ScopedName event) {
    checker.check(generator, event);
    ScopedName scope = event;
    for (Expr.Clause clause : generator.clauses()) {
      scope = ScopedName.enter(clause.domain(), scope);
    }
    List<Expr> row = generator.body().children();
    ValueType key = checker.check(row.getFirst(), scope);
    if (key != ValueType.INTEGER && key != type.key()) {
      throw new QueryError(
          "by its sample in init, a key of this map is %s, but this is %s; for keys that are strings write a sample such as { t0 = 0 }"
              .formatted(TypeChecker.describe(type.key()), TypeChecker.describe(key)),
          row.getFirst().span());
    }
    if (row.size() > 1) {
      checker.require(row.getLast(), type.value(), scope);
    }
  }

  /** The error of a question one of whose derived variables leaves 64 bits. */
  public static QueryError overflow(
      Query query, DerivedVariable derived, Trace trace, int process, int state) {
    String message =
        "the derived variable %s leaves 64 bits at %s; scale its values down with //"
            .formatted(
                Json.quote(derived.name()),
                LeastSkew.placeOf(trace.events().event(process, state), trace));
    return query.source().locate(new QueryError(message, derived.span()));
  }

  /** The same, where it is not known which. */
  public static QueryError overflow(Query query) {
    return query
        .source()
        .locate(
            new QueryError(
                "a derived variable leaves 64 bits; scale its values down with //",
                query.predicate().span()));
  }

  /** A predicate that reads all that a rule does, for the warnings that the rule earns. */
  static Expr atSomeEvent(Expr rule) {
    Span span = rule.span();
    var row = new Tabular.Row(Tabular.RowKind.EDGE, List.of(), List.of(rule), List.of(), span);
    return new Expr.Aggregate(
        Expr.Fold.ANY, row, DerivedVariable.events(span), Optional.empty(), span);
  }
}
