package io.cutcheck.detect.window;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * A stack of cases in flat arrays. A <em>case</em> is true at the cuts of a range of ticks that
 * have some events and lack others. Literal {@code 2e} says that a cut lacks event {@code e}, and
 * {@code 2e + 1} that it has it. A case leaves out those that hold at all cuts of its ticks.
 */
final class CaseStack {
  static final int NO_EVENT = CutFunction.SETTLED;

  private static final int STEPS_PER_CASE = 8;

  // The fields of a case. Its literals ascend.
  private static final int FROM = 0;
  private static final int TO = 1;
  private static final int START = 2;
  private static final int END = 3;
  private static final int CASE_FIELDS = 4;

  // The fields of a literal. It is unsure up to this tick if it has its event, and else from it.
  private static final int UNSURE = 1;
  private static final int LITERAL_FIELDS = 2;

  private final Events events;
  private final Timeline timeline;
  private final Meter meter;
  private int[] cases = new int[64];
  private int[] literals = new int[64];
  private long[] sorted = {};
  private int size;
  private int used;
  private long mostSteps;

  CaseStack(EventOrder order, Meter meter) {
    this.events = order.events();
    this.timeline = order.timeline();
    this.meter = meter;
  }

  static boolean has(int literal) {
    return (literal & 1) == 1;
  }

  int size() {
    return size;
  }

  void clear() {
    size = 0;
    used = 0;
  }

  /** No case is made once the meter has counted more. */
  void allowUpTo(long steps) {
    mostSteps = steps;
  }

  int from(int at) {
    return cases[CASE_FIELDS * at + FROM];
  }

  int to(int at) {
    return cases[CASE_FIELDS * at + TO];
  }

  /** The case is true at all cuts of the ticks from this one up to {@link #sureTo}, if any. */
  int sureFrom(int at) {
    int tick = from(at);
    for (int next = start(at); next < end(at); next += LITERAL_FIELDS) {
      tick = has(literals[next]) ? Math.max(tick, literals[next + UNSURE] + 1) : tick;
    }
    return tick;
  }

  int sureTo(int at) {
    int tick = to(at);
    for (int next = start(at); next < end(at); next += LITERAL_FIELDS) {
      tick = has(literals[next]) ? tick : Math.min(tick, literals[next + UNSURE] - 1);
    }
    return tick;
  }

  /** Adds a case's literals that are unsure at some of these ticks, and returns the new size. */
  int copyLiterals(int at, int from, int to, int[] into, int intoSize) {
    int count = intoSize;
    for (int next = start(at); next < end(at); next += LITERAL_FIELDS) {
      if (isUnsure(next, from, to)) {
        into[count++] = literals[next];
      }
    }
    return count;
  }

  int literalCount(int at) {
    return (end(at) - start(at)) / LITERAL_FIELDS;
  }

  private int start(int at) {
    return cases[CASE_FIELDS * at + START];
  }

  private int end(int at) {
    return cases[CASE_FIELDS * at + END];
  }

  private boolean isUnsure(int place, int from, int to) {
    return has(literals[place]) ? literals[place + UNSURE] >= from : literals[place + UNSURE] <= to;
  }

  /** Pushes the cuts of these ticks that have one event and lack another, if there can be any. */
  void push(int had, int lacked, int firstTick, int lastTick) {
    int from = had == NO_EVENT ? firstTick : Math.max(firstTick, timeline.since(had));
    int to = lacked == NO_EVENT ? lastTick : Math.min(lastTick, timeline.until(lacked));
    if (from > to) {
      return;
    }
    int start = used;
    makeRoom(2 * LITERAL_FIELDS);
    if (lacked != NO_EVENT && lacked <= had) {
      addUnlessSure(2 * lacked, timeline.since(lacked), from, to);
    }
    if (had != NO_EVENT) {
      addUnlessSure(2 * had + 1, timeline.until(had), from, to);
    }
    if (lacked > had) {
      addUnlessSure(2 * lacked, timeline.since(lacked), from, to);
    }
    finish(from, to, start);
  }

  private void addUnlessSure(int literal, int unsure, int from, int to) {
    literals[used] = literal;
    literals[used + UNSURE] = unsure;
    used += isUnsure(used, from, to) ? LITERAL_FIELDS : 0;
  }

  private void makeRoom(int fields) {
    if (used + fields > literals.length) {
      literals = IntArrays.grow(literals, used + fields);
    }
  }

  private void finish(int from, int to, int start) {
    int place = CASE_FIELDS * size++;
    if (place + CASE_FIELDS > cases.length) {
      cases = IntArrays.grow(cases, place + CASE_FIELDS);
    }
    cases[place + FROM] = from;
    cases[place + TO] = to;
    cases[place + START] = start;
    cases[place + END] = used;
    meter.charge(STEPS_PER_CASE + used - start);
    if (used + place > EngineLimits.STACKED_CASE_FIELDS || meter.used() > mostSteps) {
      throw new CaseLister.TooMany();
    }
  }

  /**
   * Replaces the cases from {@code left} on by the conjunctions of each before {@code right} with
   * each of the rest. Only pairs with a tick in common are visited (Brinkhoff et al. 1993).
   */
  void join(int left, int right) {
    int end = size;
    if (right - left == 1 || end - right == 1) {
      for (int one = left; one < right; one++) {
        for (int other = right; other < end; other++) {
          pushBoth(one, other);
        }
      }
    } else {
      sortByFirstTick(left, right);
      sortByFirstTick(right, end);
      for (int one = left, other = right; one < right && other < end; ) {
        if (from(inOrder(one)) <= from(inOrder(other))) {
          pushWithLater(inOrder(one++), other, end);
        } else {
          pushWithLater(inOrder(other++), one, right);
        }
      }
    }
    drop(left, end);
  }

  /** The later cases and their literals move down. */
  private void drop(int first, int end) {
    int gap = end(end - 1) - start(first);
    System.arraycopy(literals, end(end - 1), literals, start(first), used - end(end - 1));
    used -= gap;
    System.arraycopy(
        cases, CASE_FIELDS * end, cases, CASE_FIELDS * first, CASE_FIELDS * (size - end));
    size -= end - first;
    for (int at = first; at < size; at++) {
      cases[CASE_FIELDS * at + START] -= gap;
      cases[CASE_FIELDS * at + END] -= gap;
    }
  }

  /** Prepares {@link #inOrder} for these places. */
  void sortByFirstTick(int first, int end) {
    sorted = LongArrays.grow(sorted, end);
    boolean ascends = true;
    for (int at = first; at < end; at++) {
      sorted[at] = (long) from(at) << Integer.SIZE | at;
      ascends &= at == first || sorted[at - 1] < sorted[at];
    }
    if (!ascends) {
      Arrays.sort(sorted, first, end);
      meter.charge((long) STEPS_PER_CASE * (end - first));
    }
  }

  int inOrder(int place) {
    return (int) sorted[place];
  }

  private void pushWithLater(int one, int firstPlace, int end) {
    for (int place = firstPlace; place < end && from(inOrder(place)) <= to(one); place++) {
      pushBoth(one, inOrder(place));
    }
  }

  /** Of each process it keeps the last event that is had and the first that is lacked. */
  private void pushBoth(int one, int other) {
    int from = Math.max(from(one), from(other));
    int to = Math.min(to(one), to(other));
    int mine = start(one);
    int theirs = start(other);
    int myEnd = end(one);
    int theirEnd = end(other);
    int start = used;
    meter.charge(2L + myEnd - mine + theirEnd - theirs);
    if (from > to) {
      return;
    }
    makeRoom(myEnd - mine + theirEnd - theirs);
    while (mine < myEnd || theirs < theirEnd) {
      boolean isMine = theirs == theirEnd || mine < myEnd && literals[mine] < literals[theirs];
      int next = isMine ? mine : theirs;
      mine += isMine ? LITERAL_FIELDS : 0;
      theirs += isMine ? 0 : LITERAL_FIELDS;
      if (isUnsure(next, from, to) && !append(next, start)) {
        used = start;
        return;
      }
    }
    finish(from, to, start);
  }

  /** False if the case that is being made contradicts the literal at this place. */
  private boolean append(int place, int start) {
    int literal = literals[place];
    if (used > start) {
      int previous = literals[used - LITERAL_FIELDS];
      if (events.processOf(previous >> 1) == events.processOf(literal >> 1)) {
        if (!has(previous)) {
          return !has(literal);
        }
        used -= has(literal) ? LITERAL_FIELDS : 0;
      }
    }
    literals[used] = literal;
    literals[used + UNSURE] = literals[place + UNSURE];
    used += LITERAL_FIELDS;
    return true;
  }
}
