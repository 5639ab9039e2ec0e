package io.cutcheck.detect.search.program;

import io.cutcheck.detect.range.Range;
import io.cutcheck.query.Relation;

/** What a node computes. Every value is a {@code long}; a truth value is 0 or 1. */
public enum NodeOperator {
  /** Its constant, plus the {@link MoveEffects} of the moves that are done. No operands. */
  INPUT,
  /** Its constant, plus each operand times its factor. */
  SUM,
  PRODUCT,
  /** The operand divided by the constant, rounding down. */
  QUOTIENT,
  REMAINDER,
  GREATEST,
  LEAST,
  /** The second operand if the first is true, else the third. */
  CHOICE,
  LESS,
  AT_MOST,
  EQUAL,
  NOT_EQUAL;

  /** Bounds on the value for two operands, or for one and a divisor. */
  public Range bound(Range a, Range b) {
    return switch (this) {
      case INPUT, SUM, CHOICE -> throw new IllegalStateException(this + " is not binary");
      case PRODUCT -> a.times(b);
      case QUOTIENT -> a.dividedBy(b.least());
      case REMAINDER ->
          a.dividedBy(b.least()).isSingle()
              ? new Range(
                  Math.floorMod(a.least(), b.least()), Math.floorMod(a.greatest(), b.least()))
              : new Range(0, b.least() - 1);
      case GREATEST -> a.max(b);
      case LEAST -> a.min(b);
      case LESS -> a.compared(Relation.LESS, b);
      case AT_MOST -> a.compared(Relation.AT_MOST, b);
      case EQUAL -> a.compared(Relation.EQUAL, b);
      case NOT_EQUAL -> a.compared(Relation.NOT_EQUAL, b);
    };
  }

  public boolean isComparison() {
    return compareTo(LESS) >= 0;
  }
}
