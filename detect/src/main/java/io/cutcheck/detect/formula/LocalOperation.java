package io.cutcheck.detect.formula;

import io.cutcheck.query.Relation;
import java.util.function.LongBinaryOperator;

/** A binary operation on the values of one process, applied state by state. Truth is 0 or 1. */
enum LocalOperation implements LongBinaryOperator {
  ADD,
  MULTIPLY,
  DIVIDE,
  REMAINDER,
  MIN,
  MAX,
  EQUAL,
  NOT_EQUAL,
  LESS,
  AT_MOST,
  GREATER,
  AT_LEAST;

  static LocalOperation of(Relation relation) {
    return switch (relation) {
      case EQUAL -> EQUAL;
      case NOT_EQUAL -> NOT_EQUAL;
      case LESS -> LESS;
      case AT_MOST -> AT_MOST;
      case GREATER -> GREATER;
      case AT_LEAST -> AT_LEAST;
    };
  }

  boolean isComparison() {
    return compareTo(EQUAL) >= 0;
  }

  /** The operation that gives the same with its operands exchanged. Divisors are never so moved. */
  LocalOperation exchanged() {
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
      case ADD -> left + right;
      case MULTIPLY -> left * right;
      case DIVIDE -> Math.floorDiv(left, right);
      case REMAINDER -> Math.floorMod(left, right);
      case MIN -> Math.min(left, right);
      case MAX -> Math.max(left, right);
      case EQUAL -> left == right ? 1 : 0;
      case NOT_EQUAL -> left != right ? 1 : 0;
      case LESS -> left < right ? 1 : 0;
      case AT_MOST -> left <= right ? 1 : 0;
      case GREATER -> left > right ? 1 : 0;
      case AT_LEAST -> left >= right ? 1 : 0;
    };
  }
}
