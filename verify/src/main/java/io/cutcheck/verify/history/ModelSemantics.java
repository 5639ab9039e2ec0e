package io.cutcheck.verify.history;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Model;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/** A suite's own model, read straight from its expressions. Its state is its variables' values. */
final class ModelSemantics implements Semantics {
  private final Model model;
  private final Run run;
  private final Meter meter;
  private final Map<String, Model.Step> steps = new HashMap<>();
  private final Map<String, Long> codes = new HashMap<>();

  ModelSemantics(Model model, Run run, Meter meter) {
    this.model = model;
    this.run = run;
    this.meter = meter;
    model.steps().reversed().forEach(step -> steps.put(step.name(), step));
  }

  @Override
  public Object initial() {
    return LongArrayList.toList(model.initial().stream().mapToLong(it -> value(it, _ -> 0)));
  }

  @Override
  public Object apply(Invocation operation, Object state) {
    Model.Step step = steps.get(operation.shape().name());
    LongList before = (LongList) state;
    ToLongFunction<String> names =
        name ->
            step.arguments().contains(name)
                ? operation.arguments()[step.arguments().lastIndexOf(name)]
                : before.getLong(model.variables().indexOf(name));
    if (value(step.condition(), names) == 0) {
      return null;
    }
    LongList after = new LongArrayList(before);
    step.changes()
        .forEach((name, expr) -> after.set(model.variables().indexOf(name), value(expr, names)));
    return after;
  }

  @Override
  public boolean isReadOnly(Invocation operation) {
    return steps.get(operation.shape().name()).changes().isEmpty();
  }

  @Override
  public boolean isBounded() {
    return !model.hasArithmetic();
  }

  private long value(Expr expr, ToLongFunction<String> names) {
    meter.charge(2);
    return switch (expr) {
      case Expr.IntegerLiteral it -> it.value();
      case Expr.StringLiteral it -> codes.computeIfAbsent(it.value(), run::code);
      case Expr.KeyName it -> names.applyAsLong(it.name());
      case Expr.Conditional it ->
          value(value(it.condition(), names) == 0 ? it.otherwise() : it.then(), names);
      case Expr.Negate it -> Math.negateExact(value(it.operand(), names));
      case Expr.Abs it -> Math.absExact(value(it.operand(), names));
      case Expr.Extreme it -> {
        var all =
            it.operands().stream().mapToLong(operand -> value(operand, names)).summaryStatistics();
        yield it.greatest() ? all.getMax() : all.getMin();
      }
      case Expr.Arithmetic it -> {
        long left = value(it.left(), names);
        long right = value(it.right(), names);
        yield switch (it.operator()) {
          case ADD -> Math.addExact(left, right);
          case SUBTRACT -> Math.subtractExact(left, right);
          case MULTIPLY -> Math.multiplyExact(left, right);
          case DIVIDE -> Math.floorDivExact(left, right);
          case REMAINDER -> Math.floorMod(left, right);
        };
      }
      default -> isTrue(expr, names) ? 1 : 0;
    };
  }

  private boolean isTrue(Expr expr, ToLongFunction<String> names) {
    return switch (expr) {
      case Expr.BooleanLiteral it -> it.value();
      case Expr.Not it -> value(it.operand(), names) == 0;
      case Expr.And it -> it.operands().stream().allMatch(operand -> value(operand, names) != 0);
      case Expr.Or it -> it.operands().stream().anyMatch(operand -> value(operand, names) != 0);
      case Expr.InList it -> {
        long item = value(it.value(), names);
        yield it.negated() != it.literals().stream().anyMatch(other -> value(other, names) == item);
      }
      case Expr.Comparison it -> {
        int sign = Long.compare(value(it.left(), names), value(it.right(), names));
        yield switch (it.relation()) {
          case EQUAL -> sign == 0;
          case NOT_EQUAL -> sign != 0;
          case LESS -> sign < 0;
          case AT_MOST -> sign <= 0;
          case GREATER -> sign > 0;
          case AT_LEAST -> sign >= 0;
        };
      }
      default -> throw new IllegalArgumentException("no model has this, at " + expr.span());
    };
  }
}
