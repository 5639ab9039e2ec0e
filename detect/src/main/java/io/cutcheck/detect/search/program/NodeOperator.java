package io.cutcheck.detect.search.program;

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
  NodeRange bound(NodeRange a, NodeRange b) {
    return switch (this) {
      case INPUT, SUM, CHOICE -> throw new IllegalStateException(this + " is not binary");
      case PRODUCT -> a.times(b);
      case QUOTIENT ->
          new NodeRange(Math.floorDiv(a.low(), b.low()), Math.floorDiv(a.high(), b.low()));
      case REMAINDER ->
          QUOTIENT.bound(a, b).isSingle()
              ? new NodeRange(Math.floorMod(a.low(), b.low()), Math.floorMod(a.high(), b.low()))
              : new NodeRange(0, b.low() - 1);
      case GREATEST -> new NodeRange(Math.max(a.low(), b.low()), Math.max(a.high(), b.high()));
      case LEAST -> new NodeRange(Math.min(a.low(), b.low()), Math.min(a.high(), b.high()));
      case LESS -> truth(a.high() < b.low(), a.low() < b.high());
      case AT_MOST -> truth(a.high() <= b.low(), a.low() <= b.high());
      case EQUAL -> truth(a.isSingle() && a.equals(b), a.low() <= b.high() && b.low() <= a.high());
      case NOT_EQUAL -> NodeRange.of(1).minus(EQUAL.bound(a, b));
    };
  }

  private static NodeRange truth(boolean always, boolean ever) {
    return new NodeRange(always ? 1 : 0, ever ? 1 : 0);
  }

  public boolean isComparison() {
    return compareTo(LESS) >= 0;
  }
}
