package io.cutcheck.detect.history;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntPredicate;

/** Adds to a prefix the open operations that only look, and that fit its state. */
final class Lookers {
  private static final int NONE = -1;

  private final KeyHistory history;
  private final Machine machine;
  private final OrderPrefix prefix;
  private final IntPredicate isOptional;
  private final IntArrayList owed = new IntArrayList();

  /** The work since it was last reset. */
  long steps;

  Lookers(KeyHistory history, Machine machine, OrderPrefix prefix, IntPredicate isOptional) {
    this.history = history;
    this.machine = machine;
    this.prefix = prefix;
    this.isOptional = isOptional;
  }

  /** False if one was taken together with another that could not be. */
  boolean takeAll(long state) {
    owed.clear();
    for (boolean again = true; again; ) {
      again = false;
      boolean hasWaited = false;
      for (int open = prefix.firstOpen(); open != NONE; open = prefix.openAfter(open), steps++) {
        if (!fits(open, state)) {
          continue;
        } else if (mayLook(open, state)) {
          prefix.take(open);
          again = hasWaited;
        } else {
          hasWaited = true;
        }
      }
    }
    for (int at = 0; at < owed.size(); at++) {
      if (!prefix.has(owed.getInt(at))) {
        return false;
      }
    }
    return true;
  }

  private boolean fits(int operation, long state) {
    return machine.onlyLooks(operation) && after(state, operation) != Machine.REFUSED;
  }

  /**
   * As {@link Machine#after}, from the prefix's state. An operation that can't come next overflows
   * in no order that the run allows.
   */
  long after(long state, int operation) {
    try {
      return machine.after(state, operation);
    } catch (ValueOverflow e) {
      if (lackedBy(operation, prefix.due()) == NONE) {
        throw e;
      }
      return Machine.REFUSED;
    }
  }

  /** Those that look at one state may do so in any order, so each schedule can have its own. */
  private boolean mayLook(int operation, long state) {
    int before = owed.size();
    for (int other = lackedBy(operation, prefix.due());
        other != NONE;
        other = lackedBy(operation, other + 1)) {
      if (!history.forAllSchedules() || !fits(other, state)) {
        owed.size(before);
        return false;
      }
      owed.add(other);
    }
    return true;
  }

  /**
   * The first operation from this one on that the prefix lacks, and that another requires; or -1.
   */
  int lackedBy(int operation, int start) {
    for (int other = start; other < history.to()[operation]; other++, steps++) {
      if (!prefix.has(other) && history.requires(operation, other) && !isOptional.test(other)) {
        return other;
      }
    }
    return NONE;
  }
}
