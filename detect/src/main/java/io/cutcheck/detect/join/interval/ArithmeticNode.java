package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.join.algebra.ScalarOperator;

/** Interval arithmetic. A bound that would pass 64 bits stops there; no true value does. */
final class ArithmeticNode extends OperatorNodes.OperatorNode {
  private final ScalarOperator operator;

  ArithmeticNode(ScalarOperator operator, ScalarNode[] operands) {
    super(operands);
    this.operator = operator;
  }

  @Override
  public void evaluate() {
    for (ScalarNode operand : operands) {
      operand.evaluate();
    }
    long low = first.min();
    long high = first.max();
    switch (operator) {
      case ADD -> set(saturatedSum(low, last.min()), saturatedSum(high, last.max()));
      case SUBTRACT ->
          set(saturatedDifference(low, last.max()), saturatedDifference(high, last.min()));
      case MULTIPLY -> multiply(low, high);
      case DIVIDE -> set(Math.floorDiv(low, last.min()), Math.floorDiv(high, last.min()));
      case REMAINDER -> remainder(low, high, last.min());
      case ABS ->
          set(
              Math.max(0, Math.max(low, saturatedDifference(0, high))),
              Math.max(high, saturatedDifference(0, low)));
      case MIN, MAX -> extreme(operator == ScalarOperator.MAX);
      default -> throw new IllegalStateException(operator + " is no arithmetic");
    }
  }

  private void multiply(long low, long high) {
    set(saturatedProduct(low, last.min()));
    includeValue(saturatedProduct(low, last.max()));
    includeValue(saturatedProduct(high, last.min()));
    includeValue(saturatedProduct(high, last.max()));
  }

  private void includeValue(long value) {
    include(value, value);
  }

  private void remainder(long low, long high, long divisor) {
    if (Math.floorDiv(low, divisor) == Math.floorDiv(high, divisor)) {
      set(Math.floorMod(low, divisor), Math.floorMod(high, divisor));
    } else {
      set(0, divisor - 1);
    }
  }

  private void extreme(boolean greatest) {
    set(first.min(), first.max());
    for (ScalarNode operand : operands) {
      if (greatest) {
        set(Math.max(min(), operand.min()), Math.max(max(), operand.max()));
      } else {
        set(Math.min(min(), operand.min()), Math.min(max(), operand.max()));
      }
    }
  }
}
