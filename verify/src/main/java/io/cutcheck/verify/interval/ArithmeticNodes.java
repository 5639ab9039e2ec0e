package io.cutcheck.verify.interval;

import io.cutcheck.query.Expr.Operator;

/**
 * Arithmetic on intervals. An end that would pass 64 bits stays at the limit, which still bounds
 * every value of a query that fits its run. Where a value itself would pass, an {@link
 * ArithmeticException} is thrown.
 */
public final class ArithmeticNodes {
  private ArithmeticNodes() {}

  /** The right side of a division or remainder is a positive constant. */
  public static IntervalNode of(Operator operator, IntervalNode left, IntervalNode right) {
    return new IntervalNode(left, right) {
      @Override
      protected void compute() {
        left.evaluate();
        right.evaluate();
        if (left.min == left.max && right.min == right.max) {
          setExactly(exactly(operator, left.min, right.min));
          return;
        }
        long split = Math.max(left.hint, right.hint);
        switch (operator) {
          case ADD -> set(plus(left.min, right.min), plus(left.max, right.max), split);
          case SUBTRACT -> set(minus(left.min, right.max), minus(left.max, right.min), split);
          case MULTIPLY -> multiply(split);
          case DIVIDE ->
              set(Math.floorDiv(left.min, right.min), Math.floorDiv(left.max, right.min), split);
          case REMAINDER -> remainder(right.min, split);
        }
      }

      private void multiply(long split) {
        long a = times(left.min, right.min);
        long b = times(left.min, right.max);
        long c = times(left.max, right.min);
        long d = times(left.max, right.max);
        set(
            Math.min(Math.min(a, b), Math.min(c, d)),
            Math.max(Math.max(a, b), Math.max(c, d)),
            split);
      }

      private void remainder(long divisor, long split) {
        if (Math.floorDiv(left.min, divisor) == Math.floorDiv(left.max, divisor)) {
          set(Math.floorMod(left.min, divisor), Math.floorMod(left.max, divisor), split);
        } else {
          set(0, divisor - 1, split);
        }
      }
    };
  }

  public static IntervalNode abs(IntervalNode operand) {
    return new IntervalNode(operand) {
      @Override
      protected void compute() {
        operand.evaluate();
        if (operand.min == operand.max) {
          setExactly(Math.absExact(operand.min));
        } else {
          long least = Math.max(0, Math.max(operand.min, minus(0, operand.max)));
          set(least, Math.max(operand.max, minus(0, operand.min)), operand.hint);
        }
      }
    };
  }

  /** {@code max(a, b, ...)} or {@code min(a, b, ...)}. */
  public static IntervalNode extreme(boolean greatest, IntervalNode... operands) {
    return new IntervalNode(operands) {
      @Override
      protected void compute() {
        long low = greatest ? Long.MIN_VALUE : Long.MAX_VALUE;
        long high = low;
        long split = SplitHint.NONE;
        for (IntervalNode operand : operands) {
          operand.evaluate();
          low = greatest ? Math.max(low, operand.min) : Math.min(low, operand.min);
          high = greatest ? Math.max(high, operand.max) : Math.min(high, operand.max);
          split = Math.max(split, operand.hint);
        }
        set(low, high, split);
      }
    };
  }

  /** The meaning of an operator. */
  public static long exactly(Operator operator, long left, long right) {
    return switch (operator) {
      case ADD -> Math.addExact(left, right);
      case SUBTRACT -> Math.subtractExact(left, right);
      case MULTIPLY -> Math.multiplyExact(left, right);
      case DIVIDE -> Math.floorDiv(left, right);
      case REMAINDER -> Math.floorMod(left, right);
    };
  }

  /** The sum, or the limit of 64 bits that it passes. */
  public static long plus(long a, long b) {
    long sum = a + b;
    return ((a ^ sum) & (b ^ sum)) >= 0 ? sum : limit(a < 0);
  }

  private static long minus(long a, long b) {
    long difference = a - b;
    return ((a ^ b) & (a ^ difference)) >= 0 ? difference : limit(a < 0);
  }

  /** The product, or the limit of 64 bits that it passes. */
  public static long times(long a, long b) {
    long product = a * b;
    return Math.multiplyHigh(a, b) == product >> 63 ? product : limit(a < 0 != b < 0);
  }

  private static long limit(boolean negative) {
    return negative ? Long.MIN_VALUE : Long.MAX_VALUE;
  }
}
