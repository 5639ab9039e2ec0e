package io.cutcheck.detect.formula;

import io.cutcheck.detect.range.Range;
import io.cutcheck.query.Relation;
import java.util.function.LongBinaryOperator;

/**
 * What a part of a formula computes, on values and on bounds. A truth value is 0 or 1. All but
 * {@link #INPUT} and {@link #CHOICE} can be applied to two operands.
 */
public enum Operation implements LongBinaryOperator {
  /** A leaf, whose value comes from the run. */
  INPUT,
  /** The second operand if the first is true, else the third. */
  CHOICE,
  SUM,
  PRODUCT,
  /** By a fixed, positive divisor, rounding down. */
  QUOTIENT,
  REMAINDER,
  GREATEST,
  LEAST,
  EQUAL,
  NOT_EQUAL,
  LESS,
  AT_MOST,
  GREATER,
  AT_LEAST;

  public static Operation of(Relation relation) {
    return switch (relation) {
      case EQUAL -> EQUAL;
      case NOT_EQUAL -> NOT_EQUAL;
      case LESS -> LESS;
      case AT_MOST -> AT_MOST;
      case GREATER -> GREATER;
      case AT_LEAST -> AT_LEAST;
    };
  }

  public boolean isComparison() {
    return compareTo(EQUAL) >= 0;
  }

  /** Compiled formulas have these {@link #exchanged}, so that what reads them has fewer cases. */
  public boolean putsGreaterFirst() {
    return this == GREATER || this == AT_LEAST;
  }

  /** The operation that gives the same with its operands exchanged. Divisors are never so moved. */
  public Operation exchanged() {
    return switch (this) {
      case LESS -> GREATER;
      case AT_MOST -> AT_LEAST;
      case GREATER -> LESS;
      case AT_LEAST -> AT_MOST;
      default -> this;
    };
  }

  @Override
  public long applyAsLong(long left, long right) {
    return switch (this) {
      case INPUT, CHOICE -> throw new IllegalStateException(this + " is not binary");
      case SUM -> left + right;
      case PRODUCT -> left * right;
      case QUOTIENT -> Math.floorDiv(left, right);
      case REMAINDER -> Math.floorMod(left, right);
      case GREATEST -> Math.max(left, right);
      case LEAST -> Math.min(left, right);
      case EQUAL -> left == right ? 1 : 0;
      case NOT_EQUAL -> left != right ? 1 : 0;
      case LESS -> left < right ? 1 : 0;
      case AT_MOST -> left <= right ? 1 : 0;
      case GREATER -> left > right ? 1 : 0;
      case AT_LEAST -> left >= right ? 1 : 0;
    };
  }

  /** Bounds on the value, from those on two operands. */
  public Range bound(Range a, Range b) {
    return switch (this) {
      case INPUT, CHOICE -> throw new IllegalStateException(this + " is not binary");
      case SUM -> a.plus(b);
      case PRODUCT -> a.times(b);
      case QUOTIENT -> a.dividedBy(b.least());
      case REMAINDER ->
          a.dividedBy(b.least()).isSingle()
              ? new Range(
                  Math.floorMod(a.least(), b.least()), Math.floorMod(a.greatest(), b.least()))
              : new Range(0, b.least() - 1);
      case GREATEST -> a.max(b);
      case LEAST -> a.min(b);
      case EQUAL -> a.compared(Relation.EQUAL, b);
      case NOT_EQUAL -> a.compared(Relation.NOT_EQUAL, b);
      case LESS -> a.compared(Relation.LESS, b);
      case AT_MOST -> a.compared(Relation.AT_MOST, b);
      case GREATER, AT_LEAST -> exchanged().bound(b, a);
    };
  }
}
