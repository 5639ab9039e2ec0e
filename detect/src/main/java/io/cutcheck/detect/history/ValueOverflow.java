package io.cutcheck.detect.history;

/** A value of a model has left 64 bits, in some order of the operations. */
public final class ValueOverflow extends RuntimeException {
  private final int operation;

  ValueOverflow(int operation, ArithmeticException cause) {
    super("a value leaves 64 bits", cause, false, false);
    this.operation = operation;
  }

  /** Its row in {@link Operations}. */
  public int operation() {
    return operation;
  }
}
