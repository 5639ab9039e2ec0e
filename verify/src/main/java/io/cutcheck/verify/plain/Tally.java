package io.cutcheck.verify.plain;

import io.cutcheck.query.Expr.Fold;

/** An aggregate's value so far. */
final class Tally {
  private final Fold fold;
  private boolean empty = true;
  private long value;

  Tally(Fold fold) {
    this.fold = fold;
    this.value = fold == Fold.ALL ? 1 : 0;
  }

  /** Takes in one or more equal members. */
  void add(long member, int times) {
    value =
        switch (fold) {
          case SUM, COUNT -> Math.addExact(value, Math.multiplyExact(member, times));
          case ALL, MIN -> empty ? member : Math.min(value, member);
          case ANY, MAX -> empty ? member : Math.max(value, member);
        };
    empty = false;
  }

  /** Whether no further member can change the value. */
  boolean isSettled() {
    return fold == Fold.ALL && value == 0 || fold == Fold.ANY && value == 1;
  }

  long value() {
    return value;
  }
}
