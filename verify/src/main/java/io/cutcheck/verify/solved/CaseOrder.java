package io.cutcheck.verify.solved;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Finds which cases are over before others begin, by one pass over the events of a window that the
 * beginnings need. It keeps its arrays for the next window.
 *
 * <p>Invariant: the row of an event has a case's bit only if an event that ends the case is in its
 * past, or is that event. A dependency that it missed would only lose exclusions.
 */
final class CaseOrder {
  private static final int MOST_WORDS = 1 << 22;
  private static final int NONE = 0;

  private final HappenedBefore order;
  private final Run run;
  private final Meter meter;
  private CutInterval window;

  // By process: the place of a state less that state, and the last state that has its row.
  private final int[] offsets;
  private final int[] done;

  // By the place of a state: where its row begins, and a list of what its event ends.
  private int[] rowOf = {};
  private int[] firstEnded = {};

  // Linked lists: of cases, and by tick, of the events that it follows. No list has the entry 0.
  private final IntArrayList entries = new IntArrayList();
  private final IntArrayList nextEntry = new IntArrayList();
  private int[] firstBeforeTick = {};

  /** Rows of {@code words} words. The first is empty, and events share them until one differs. */
  private long[] rows = {};

  private int words;
  private int used;
  private long visits;

  /** Pairs of a process and a state, each of which waits for the next. */
  private final IntArrayList waiting = new IntArrayList();

  CaseOrder(HappenedBefore order, Meter meter) {
    this.order = order;
    this.run = order.run();
    this.meter = meter;
    offsets = new int[order.processes()];
    done = new int[order.processes()];
  }

  /**
   * For each case, some that have ended at all its cuts. It may be among those itself.
   *
   * @param cases each event at which one begins or ends is open in the window
   */
  long[][] endedBefore(StateRanges[] cases, CutInterval cuts) {
    start(cuts, Math.ceilDiv(cases.length, Long.SIZE));
    for (int number = 0; number < cases.length; number++) {
      for (StateRanges it = cases[number]; !it.isAny(); it = it.rest()) {
        if (it.to() != StateRanges.END) {
          link(firstEnded, offsets[it.process()] + it.to() + 1, number);
        }
      }
    }
    long[][] ended = new long[cases.length][];
    for (int number = 0; number < cases.length; number++) {
      long[] own = new long[words];
      for (StateRanges it = cases[number]; !it.isAny(); it = it.rest()) {
        if (it.from() != StateRanges.START) {
          reach(it.process(), it.from());
          int row = rowOf[offsets[it.process()] + it.from()];
          for (int word = 0; word < words; word++) {
            own[word] |= rows[row + word];
          }
        }
      }
      ended[number] = own;
      meter.charge(visits + 4 + words / 4);
      visits = 0;
    }
    return ended;
  }

  private void start(CutInterval cuts, int rowWords) {
    window = cuts;
    words = rowWords;
    used = words;
    rows = LongArrays.grow(rows, words);
    Arrays.fill(rows, 0, words, 0);
    int places = 0;
    for (int process = 0; process < offsets.length; process++) {
      done[process] = cuts.lower()[process];
      offsets[process] = places - done[process];
      places += cuts.width(process) + 1;
    }
    rowOf = IntArrays.grow(rowOf, places, 0);
    firstEnded = IntArrays.grow(firstEnded, places, 0);
    Arrays.fill(firstEnded, 0, places, NONE);
    for (int process = 0; process < offsets.length; process++) {
      rowOf[offsets[process] + done[process]] = 0;
    }
    entries.size(1);
    nextEntry.size(1);
    waiting.clear();
    meter.charge(offsets.length + places / 16);
    if (cuts.width(order.tickProcess()) > 0) {
      listEventsBeforeTicks();
    }
  }

  private void link(int[] heads, int at, int entry) {
    nextEntry.add(heads[at]);
    heads[at] = entries.size();
    entries.add(entry);
  }

  private void listEventsBeforeTicks() {
    int ticks = order.tickProcess();
    meter.charge(window.width());
    firstBeforeTick = new int[window.width(ticks) + 1];
    for (int process = 0; process < ticks; process++) {
      int later = window.upper()[ticks] + 1;
      for (int state = window.upper()[process]; state > window.lower()[process]; state--) {
        int event = order.first(process) + state - 1;
        if (order.firstTickAfter(event) < later) {
          later = order.firstTickAfter(event);
          link(firstBeforeTick, later - window.lower()[ticks], event);
        }
      }
    }
  }

  /** Gives rows to this state and all that it needs. */
  private void reach(int process, int state) {
    isDone(process, state);
    while (!waiting.isEmpty()) {
      int top = waiting.size() - 2;
      int next = waiting.getInt(top);
      int until = waiting.getInt(top + 1);
      while (done[next] < until && step(next)) {
        done[next]++;
      }
      if (done[next] >= until) {
        waiting.size(top);
      }
    }
  }

  /** If not, it is put first in line. */
  private boolean isDone(int process, int state) {
    if (done[process] >= state) {
      return true;
    }
    if (waiting.size() == 2 * done.length) {
      throw new IllegalStateException("the order of events has a cycle");
    }
    waiting.add(process);
    waiting.add(state);
    return false;
  }

  /** Gives a row to the next state of the process, unless that must wait for another. */
  private boolean step(int process) {
    visits += 2;
    int state = done[process] + 1;
    int place = offsets[process] + state;
    int event = order.first(process) + state - 1;
    int ticks = order.tickProcess();
    int fresh = used;
    int row = rowOf[place - 1];
    if (process == ticks) {
      int list = firstBeforeTick[state - window.lower()[ticks]];
      for (; list != NONE && row >= 0; list = nextEntry.getInt(list)) {
        row = withEvent(row, entries.getInt(list), fresh);
      }
    } else {
      int end = run.firstReceipts()[event + 1];
      for (int slot = run.firstReceipts()[event]; slot < end && row >= 0; slot++) {
        row = withEvent(row, run.sendsReceived()[slot], fresh);
      }
      if (order.hasTicks() && row >= 0) {
        row = withState(row, ticks, order.lastTickBefore(event), fresh);
      }
    }
    if (row < 0) {
      used = fresh;
      return false;
    }
    for (int list = firstEnded[place]; list != NONE; list = nextEntry.getInt(list)) {
      row = row == fresh ? row : union(row, row, fresh);
      rows[row + (entries.getInt(list) >>> 6)] |= 1L << entries.getInt(list);
    }
    rowOf[place] = row;
    return true;
  }

  private int withEvent(int row, int event, int fresh) {
    int process = run.processOf(event);
    return withState(row, process, event - order.first(process) + 1, fresh);
  }

  /** A row with the bits of this one and that state's, or -1 if the state has none yet. */
  private int withState(int row, int process, int state, int fresh) {
    visits++;
    if (state <= window.lower()[process]) {
      return row;
    } else if (!isDone(process, state)) {
      return -1;
    }
    int other = rowOf[offsets[process] + state];
    return other == 0 || other == row ? row : row == 0 ? other : union(row, other, fresh);
  }

  /** Only the fresh row, which no event has yet, is ever written. */
  private int union(int one, int other, int fresh) {
    int count = words;
    used = fresh + count;
    if (used > rows.length) {
      if (used > MOST_WORDS) {
        throw new Rises.TooMany();
      }
      rows = LongArrays.grow(rows, used);
    }
    long[] all = rows;
    for (int word = 0; word < count; word++) {
      all[fresh + word] = all[one + word] | all[other + word];
    }
    visits += count / 4;
    return fresh;
  }
}
