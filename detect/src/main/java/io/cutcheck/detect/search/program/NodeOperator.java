package io.cutcheck.detect.search.program;

/** What a node computes. Every value is a {@code long}; a truth value is 0 or 1. */
enum NodeOperator {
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

  boolean isComparison() {
    return compareTo(LESS) >= 0;
  }
}
