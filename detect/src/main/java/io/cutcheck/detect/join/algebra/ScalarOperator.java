package io.cutcheck.detect.join.algebra;

/** An operation on integers. Truth is 0 or 1, and a string is its code. */
public enum ScalarOperator {
  NOT,
  AND,
  OR,
  /** The second operand if the first is true, and otherwise the third. */
  IF,
  EQUAL,
  LESS,
  ADD,
  SUBTRACT,
  MULTIPLY,
  DIVIDE,
  REMAINDER,
  ABS,
  MIN,
  MAX;

  public long apply(long[] operands) {
    long first = operands[0];
    return switch (this) {
      case NOT -> 1 - first;
      case ABS -> Math.abs(first);
      case IF -> first != 0 ? operands[1] : operands[2];
      case EQUAL -> first == operands[1] ? 1 : 0;
      case LESS -> first < operands[1] ? 1 : 0;
      case ADD -> first + operands[1];
      case SUBTRACT -> first - operands[1];
      case MULTIPLY -> first * operands[1];
      case DIVIDE -> Math.floorDiv(first, operands[1]);
      case REMAINDER -> Math.floorMod(first, operands[1]);
      case AND, MIN, OR, MAX -> extreme(operands, this == OR || this == MAX);
    };
  }

  private static long extreme(long[] operands, boolean greatest) {
    long result = operands[0];
    for (int i = 1; i < operands.length; i++) {
      result = greatest ? Math.max(result, operands[i]) : Math.min(result, operands[i]);
    }
    return result;
  }
}
