package io.cutcheck.detect.history;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Model;
import io.cutcheck.query.meter.Meter;
import java.util.HashMap;
import java.util.Map;

/** Bounds the size of a model's values after some steps in any order, whatever their conditions. */
final class ModelBounds {
  /** Well below 2 to the 63rd, so that rounding does not matter. */
  private static final double LIMIT = 9e18;

  private final double argument;
  private final Meter meter;
  private final Map<String, Double> variables = new HashMap<>();
  private double largest;

  private ModelBounds(double argument, Meter meter) {
    this.argument = argument;
    this.meter = meter;
  }

  /**
   * False only if no term leaves 64 bits within so many steps.
   *
   * @param argument no argument is larger in size
   */
  static boolean mayOverflow(Model model, int steps, double argument, Meter meter) {
    ModelBounds bounds = new ModelBounds(argument, meter);
    for (int at = 0; at < model.variables().size(); at++) {
      bounds.variables.put(model.variables().get(at), bounds.sizeOf(model.initial().get(at), null));
    }
    for (int done = 0; done < steps && bounds.largest < LIMIT; done++) {
      Map<String, Double> next = new HashMap<>(bounds.variables);
      for (Model.Step step : model.steps()) {
        bounds.sizeOf(step.condition(), step);
        step.changes()
            .forEach((name, value) -> next.merge(name, bounds.sizeOf(value, step), Math::max));
      }
      if (next.equals(bounds.variables)) {
        break;
      }
      bounds.variables.putAll(next);
    }
    return bounds.largest >= LIMIT;
  }

  private double sizeOf(Expr expr, Model.Step step) {
    meter.charge(4);
    double size =
        switch (expr) {
          case Expr.IntegerLiteral it -> Math.abs((double) it.value());
          case Expr.KeyName it ->
              step.arguments().contains(it.name()) ? argument : variables.get(it.name());
          case Expr.Arithmetic it ->
              sizeOf(it.operator(), sizeOf(it.left(), step), sizeOf(it.right(), step));
          case Expr.Conditional it -> {
            sizeOf(it.condition(), step);
            yield Math.max(sizeOf(it.then(), step), sizeOf(it.otherwise(), step));
          }
          default -> expr.children().stream().mapToDouble(it -> sizeOf(it, step)).max().orElse(0);
        };
    largest = Math.max(largest, size);
    return size;
  }

  /** A sum is rounded up, since a small addend would otherwise be lost. */
  private static double sizeOf(Expr.Operator operator, double left, double right) {
    return switch (operator) {
      case ADD, SUBTRACT -> Math.nextUp(left + right);
      case MULTIPLY -> Math.nextUp(left * right);
      case DIVIDE -> Math.nextUp(left / right) + 1;
      case REMAINDER -> right;
    };
  }
}
