package io.cutcheck.verify.history;

import io.cutcheck.query.Tabular;

/**
 * One operation. A call or an answer is an event, or for a state 0 the complement of its process.
 *
 * @param arguments a string is its code, and each type's zero is 0
 */
public record Invocation(Tabular.Row shape, int key, long[] arguments, int call, int answer) {
  public static final int UNANSWERED = Integer.MIN_VALUE;

  public Tabular.RowKind kind() {
    return shape.kind();
  }

  public boolean isAnswered() {
    return answer != UNANSWERED;
  }

  /** What it finds or stores; for a swap, the latter. */
  public long value() {
    return arguments[arguments.length - 1];
  }

  /**
   * The second value that an operation of a register may find. Most have only their first argument.
   */
  long alsoFinds() {
    return arguments[shape.ensures() ? 1 : 0];
  }

  public boolean stores() {
    return kind() == Tabular.RowKind.WRITE || kind() == Tabular.RowKind.SWAP;
  }
}
