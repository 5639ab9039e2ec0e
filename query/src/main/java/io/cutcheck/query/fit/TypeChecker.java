package io.cutcheck.query.fit;

import static io.cutcheck.trace.ValueType.BOOLEAN;
import static io.cutcheck.trace.ValueType.INTEGER;
import static io.cutcheck.trace.ValueType.STRING;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Json;
import io.cutcheck.query.Lists;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Span;
import io.cutcheck.query.Tabular;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.ValueType;
import java.util.List;
import java.util.stream.IntStream;

/** Checks a query's types strictly against one run, and has {@link NameCheck} check its names. */
final class TypeChecker {
  private final RunSchema schema;
  private final NameCheck names;

  TypeChecker(RunSchema schema, String text) {
    this.schema = schema;
    this.names = new NameCheck(schema, text);
  }

  void require(Expr expr, ValueType expected, ScopedName scope) {
    ValueType found = check(expr, scope);
    if (found != expected) {
      String advice =
          expected == BOOLEAN
              ? "; compare it with something"
              : expected == INTEGER && found == BOOLEAN
                  ? "; use count(...), or (1 if ... else 0)"
                  : whyKeysAreStrings(expr, scope);
      throw new QueryError(
          "expected " + describe(expected) + ", but this is " + describe(found) + advice,
          expr.span());
    }
  }

  ValueType check(Expr expr, ScopedName scope) {
    names.check(expr, scope);
    switch (expr) {
      case Expr.Not _, Expr.And _, Expr.Or _ -> requireOperands(expr, BOOLEAN, scope);
      case Expr.Arithmetic _, Expr.Negate _, Expr.Abs _, Expr.Extreme _ ->
          requireOperands(expr, INTEGER, scope);
      case Expr.MapEntry entry -> requireKey(entry.key(), scope);
      case Expr.HasKey has -> requireKey(has.key(), scope);
      case Expr.Conditional choice -> {
        ValueType type = check(choice.then(), scope);
        require(choice.condition(), BOOLEAN, scope);
        require(choice.otherwise(), type, scope);
      }
      case Expr.Comparison(Relation relation, Expr left, Expr right, _)
          when relation == Relation.EQUAL || relation == Relation.NOT_EQUAL ->
          requireComparable(left, List.of(right), scope);
      case Expr.Comparison _ -> requireOperands(expr, INTEGER, scope);
      case Expr.InList list -> requireComparable(list.value(), list.literals(), scope);
      case Expr.Aggregate aggregate -> checkAggregate(aggregate, scope);
      case Tabular.Row row -> checkNodes(row, scope);
      case Tabular.Statistic it -> check(it.generator(), scope);
      case Tabular.NotLinearizable form -> {
        requireOperands(form, BOOLEAN, scope);
        new OperationTypes(this).check(form);
      }
      case Tabular _ -> requireOperands(expr, BOOLEAN, scope);
      default -> {}
    }
    return schema.typeIn(scope, expr);
  }

  private void requireOperands(Expr expr, ValueType type, ScopedName scope) {
    expr.children().forEach(operand -> require(operand, type, scope));
  }

  private void checkNodes(Tabular.Row row, ScopedName scope) {
    if (row.kind() == Tabular.RowKind.EDGE) {
      row.values().forEach(value -> check(value, scope));
    }
    for (Expr part : Lists.flatMap(row.nodes(), Tabular.NodeExpr::values)) {
      if (check(part, scope) == BOOLEAN) {
        throw new QueryError(
            "a %s is a string or an integer, but this is a boolean; write (1 if ... else 2)"
                .formatted(row.kind() == Tabular.RowKind.EDGE ? "node" : "key"),
            part.span());
      }
    }
  }

  private void requireKey(Expr key, ScopedName scope) {
    if (check(key, scope) == BOOLEAN) {
      throw new QueryError(
          "a key is a string or an integer, but this is a boolean; write (\"a\" if ... else \"b\")",
          key.span());
    }
  }

  private void requireComparable(Expr value, List<Expr> others, ScopedName scope) {
    ValueType type = check(value, scope);
    for (Expr other : others) {
      ValueType otherType = check(other, scope);
      boolean asText =
          (value instanceof Expr.KeyName && otherType == STRING)
              || (other instanceof Expr.KeyName && type == STRING);
      if (otherType != type && !asText) {
        String why = whyKeysAreStrings(type == STRING ? value : other, scope);
        throw new QueryError(
            "can't compare " + describe(type) + " with " + describe(otherType) + why, other.span());
      }
      if (type == STRING) {
        requireProcessNames(value, other);
        requireProcessNames(other, value);
      }
    }
  }

  /** A literal that is compared with the name of a process must name one. */
  private void requireProcessNames(Expr name, Expr other) {
    if (Lists.all(
        RunSchema.branches(name),
        branch -> branch instanceof Expr.NameOf || branch instanceof Expr.EnvelopeOf)) {
      for (Expr branch : RunSchema.branches(other)) {
        if (branch instanceof Expr.StringLiteral(String process, Span span)) {
          names.requireProcess(process, span);
        }
      }
    }
  }

  private void checkAggregate(Expr.Aggregate aggregate, ScopedName outer) {
    ScopedName scope = outer;
    for (Expr.Clause clause : aggregate.clauses()) {
      names.check(clause.domain(), scope);
      scope = ScopedName.enter(clause.domain(), scope);
      if (clause.filter().isPresent()) {
        require(clause.filter().get(), BOOLEAN, scope);
      }
    }
    boolean integers = List.of(Fold.SUM, Fold.MIN, Fold.MAX).contains(aggregate.fold());
    require(aggregate.body(), integers ? INTEGER : BOOLEAN, scope);
  }

  /** One key that is no integer makes all of a map's keys strings, which may surprise. */
  private String whyKeysAreStrings(Expr expr, ScopedName scope) {
    MapVariable map =
        expr instanceof Expr.KeyName key
            ? schema.trace().maps().get(scope.find(key.name()).map())
            : null;
    if (map == null || map.hasIntegerKeys() || map.hasDeclaredStringKeys()) {
      return "";
    }
    int odd =
        IntStream.range(0, map.keyCount())
            .filter(key -> map.keyOfInteger(map.keyInteger(key)) != key)
            .findFirst()
            .orElseThrow();
    return "; the keys of %s are strings in this run, because %s is not a plain integer"
        .formatted(Json.quote(map.name()), Json.quote(map.keyText(odd)));
  }

  static String describe(ValueType type) {
    return switch (type) {
      case INTEGER -> "an integer";
      case BOOLEAN -> "a boolean";
      case STRING -> "a string";
    };
  }
}
