package io.cutcheck.query.fit;

import static io.cutcheck.query.fit.TypeChecker.describe;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Model;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.Tabular.RowKind;
import io.cutcheck.trace.ValueType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that the operations of a {@code not linearizable} are of one kind of key, and its types.
 */
final class OperationTypes {
  private final TypeChecker checker;
  private final Map<String, List<ValueType>> ofStep = new HashMap<>();

  /** That of the first value of a register or a queue. */
  private ValueType stored;

  OperationTypes(TypeChecker checker) {
    this.checker = checker;
  }

  void check(Tabular.NotLinearizable form) {
    for (Expr.Aggregate generator : form.generators()) {
      Tabular.Row row = (Tabular.Row) generator.body();
      String first = subjectOf(form.operations().getFirst());
      if (!subjectOf(row).equals(first)) {
        throw new QueryError(
            "this operation is of %s, and the first is of %s; ask two questions"
                .formatted(subjectOf(row), first),
            row.span());
      }
      ScopedName scope = null;
      for (Expr.Clause clause : generator.clauses()) {
        scope = ScopedName.enter(clause.domain(), scope);
      }
      List<ValueType> types = new ArrayList<>();
      for (Expr value : row.values()) {
        types.add(checker.check(value, scope));
        if (row.kind() != RowKind.STEP) {
          checkValue(row, value, types.getLast());
        }
      }
      if (row.kind() == RowKind.STEP) {
        checkStep(form, row, types);
      }
    }
  }

  private static String subjectOf(Tabular.Row row) {
    return row.kind() == RowKind.STEP
        ? "the model " + row.name().substring(0, row.name().indexOf('.'))
        : row.kind().isOfQueue() ? "a queue" : "a register";
  }

  private void checkValue(Tabular.Row row, Expr value, ValueType type) {
    stored = stored == null ? type : stored;
    if (type == ValueType.BOOLEAN) {
      throw new QueryError(
          "a value is a string or an integer, but this is a boolean; write (1 if ... else 2)",
          value.span());
    } else if (type != stored) {
      throw new QueryError(
          "values are all integers or all strings, but this is %s and the first is %s"
              .formatted(describe(type), describe(stored)),
          value.span());
    } else if (row.kind() == RowKind.APPEND && type != ValueType.STRING) {
      throw new QueryError(
          "append() adds a string to a string, but this is an integer", value.span());
    }
  }

  private void checkStep(Tabular.NotLinearizable form, Tabular.Row row, List<ValueType> types) {
    if (!ofStep.computeIfAbsent(row.name(), _ -> types).equals(types)) {
      throw new QueryError(
          "an earlier generator gives %s arguments of other types".formatted(row.name()),
          row.span());
    }
    Model model = Lists.filter(form.models(), it -> it.step(row.name()).isPresent()).getFirst();
    if (form.models().size() > 1
        && form.operations().stream().allMatch(it -> model.step(it.name()).isPresent())) {
      throw new QueryError("a query has one model", row.span());
    }
    Model.Step step = model.step(row.name()).orElseThrow();
    Map<String, ValueType> names = new HashMap<>();
    for (int at = 0; at < model.variables().size(); at++) {
      names.put(model.variables().get(at), checker.check(model.initial().get(at), null));
    }
    Map<String, ValueType> variables = Map.copyOf(names);
    for (int at = 0; at < types.size(); at++) {
      names.put(step.arguments().get(at), types.get(at));
    }
    String part = "if";
    try {
      checker.require(withSamples(step.condition(), names), ValueType.BOOLEAN, null);
      for (Map.Entry<String, Expr> change : step.changes().entrySet()) {
        part = "new " + change.getKey();
        checker.require(
            withSamples(change.getValue(), names), variables.get(change.getKey()), null);
      }
    } catch (QueryError e) {
      throw new QueryError(
          "in the %s of this step: %s".formatted(part, e.getMessage()), row.span());
    }
  }

  /** With a literal of its type in the place of each name. */
  private static Expr withSamples(Expr expr, Map<String, ValueType> names) {
    if (!(expr instanceof Expr.KeyName name)) {
      return expr.mapChildren(it -> withSamples(it, names));
    }
    return switch (names.get(name.name())) {
      case INTEGER -> new Expr.IntegerLiteral(1, expr.span());
      case BOOLEAN -> new Expr.BooleanLiteral(true, expr.span());
      case STRING -> new Expr.StringLiteral("", expr.span());
    };
  }
}
