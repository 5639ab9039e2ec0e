package io.cutcheck.detect.window;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A count on a range of ticks, as the {@linkplain CaseStack cases} of its members. At a cut of some
 * tick, the count is the {@link #sure} part and one for each member with a true case that is
 * <em>live</em> at that tick. A member has no live case at a tick at which it is sure.
 *
 * @param isTest whether the function is not the count itself, but whether that is not negative
 * @param sureByTick from the first of the ticks on, as is the next
 * @param mostByTick the count if each member with a live case were true
 * @param firstByTick the cases are in the order of their first ticks
 * @param liveByTick how many cases are live
 * @param lastTicks by case, as are the members and the first literals
 */
record CaseTable(
    TickRange ticks,
    boolean isTest,
    long[] sureByTick,
    long[] mostByTick,
    int[] firstByTick,
    int[] liveByTick,
    int[] lastTicks,
    int[] members,
    int[] firstLiterals,
    int[] literals) {

  long bytes() {
    return (2L * Long.BYTES + 2L * Integer.BYTES) * sureByTick.length
        + Integer.BYTES * (3L * members.length + literals.length);
  }

  long sure(int tick) {
    return sureByTick[tick - ticks.first()];
  }

  long most(int tick) {
    return mostByTick[tick - ticks.first()];
  }

  int live(int tick) {
    return liveByTick[tick - ticks.first()];
  }

  /** How many cases begin before this tick, which may be the one after the last. */
  int begunBefore(int tick) {
    return firstByTick[tick - ticks.first()];
  }

  /** The function where the count is this. */
  long valueOf(long count) {
    return isTest ? count < 0 ? 0 : 1 : count;
  }

  /** The greatest count at which the function does not pass a value, which a test can pass. */
  long countFor(long value) {
    return isTest ? -1 : value;
  }

  /** The function passes this at no cut of these ticks. */
  long bound(TickRange some) {
    long most = Long.MIN_VALUE;
    for (int tick = some.first(); tick <= some.last(); tick++) {
      most = Math.max(most, most(tick));
    }
    return valueOf(most);
  }

  int mostLive(TickRange some) {
    int most = 0;
    for (int tick = some.first(); tick <= some.last(); tick++) {
      most = Math.max(most, live(tick));
    }
    return most;
  }

  /** The cases that are live at some of these ticks, ascending. */
  int[] liveDuring(TickRange some, Meter meter) {
    int begun = begunBefore(some.first() + 1);
    int earlier = live(some.first());
    int[] found = new int[earlier + begunBefore(some.last() + 1) - begun];
    Arrays.setAll(found, place -> begun + place - earlier);
    int at = begun;
    for (int missing = earlier; missing > 0; ) {
      if (lastTicks[--at] >= some.first()) {
        found[--missing] = at;
      }
    }
    meter.charge((begun - at) / 4);
    return found;
  }

  /** The count at a cut of this tick, given the cases that are live there. */
  long countAt(int[] cut, int tick, int[] live, Events events) {
    var counted = new BitSet();
    for (int at : live) {
      boolean isTrue = true;
      for (int next = firstLiterals[at]; next < firstLiterals[at + 1] && isTrue; next++) {
        isTrue = events.isIn(literals[next] >> 1, cut) == CaseStack.has(literals[next]);
      }
      if (isTrue) {
        counted.set(members[at]);
      }
    }
    return sure(tick) + counted.cardinality();
  }
}
