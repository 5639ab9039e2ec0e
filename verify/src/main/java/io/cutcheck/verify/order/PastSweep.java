package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Goes through the events, each after all that precede it, and knows the past of the present one.
 * Vector clocks give what its messages put there. A path needs at most one jump by the wall clocks,
 * so the ticks' labels give the rest.
 */
public final class PastSweep {
  private static final int ENTRIES_PER_STEP = 16;

  private final Run run;
  private final HappenedBefore order;
  private final Meter meter;

  /** By process, its place in a clock. Those that nobody asks about share the place 0. */
  private final int[] places;

  /** By place, one more than the last event that messages put in the present one's past. */
  private int[] clock;

  private int lastTick;

  /**
   * Until it runs, it stands before all events.
   *
   * @param followed the processes about whose events it is exact. It may miss the others'
   */
  public PastSweep(HappenedBefore order, Meter meter, IntPredicate followed) {
    this.run = order.run();
    this.order = order;
    this.meter = meter;
    this.places = new int[run.processes()];
    int width = 1;
    for (int process = 0; process < places.length; process++) {
      places[process] = followed.test(process) ? width++ : 0;
    }
    this.clock = new int[width];
  }

  /** Whether an event of this process is the present one, or before it. */
  public boolean has(int process, int event) {
    return clock[places[process]] > event
        || lastTick > 0 && order.firstTickAfter(event) <= lastTick;
  }

  /** Whether all that is before an event is before the present one. It must have been shown. */
  public boolean hasPastOf(int event) {
    for (int slot = run.firstReceipts()[event]; slot < run.firstReceipts()[event + 1]; slot++) {
      int send = run.sendsReceived()[slot];
      if (!has(run.processOf(send), send)) {
        return false;
      }
    }
    int process = run.processOf(event);
    return event == run.first(process) || has(process, event - 1);
  }

  /** Shows each event to the test, until it is true of one. */
  public boolean anyEvent(IntPredicate test) {
    int[] receipts = run.firstReceipts();
    int[] sends = run.sendsReceived();
    int[] uses = new int[run.events()];
    IntStream.range(0, receipts[run.events()]).forEach(slot -> uses[sends[slot]]++);
    int width = clock.length;
    requireRoom(run.processes());
    int[][] latest = new int[run.processes()][width];
    int[] lastReceipt = new int[run.processes()];
    // A sender's clock is followed by its uses. Its entry in uses is then its number in this list.
    List<int[]> kept = new ArrayList<>();
    IntArrayList free = new IntArrayList();
    for (int event : inOrder()) {
      int process = run.processOf(event);
      clock = latest[process];
      for (int slot = receipts[event]; slot < receipts[event + 1]; slot++) {
        int[] sent = kept.get(uses[sends[slot]]);
        if (sent[places[process]] > lastReceipt[process]) {
          // Only its own entry has risen since an event that the sender has.
          System.arraycopy(sent, 0, clock, 0, width);
        } else {
          raise(clock, sent);
        }
        lastReceipt[process] = event;
        if (--sent[width] == 0) {
          free.push(uses[sends[slot]]);
        }
      }
      meter.charge(2 + (long) (receipts[event + 1] - receipts[event]) * width / ENTRIES_PER_STEP);
      clock[places[process]] = places[process] == 0 ? 0 : event + 1;
      lastTick = order.lastTickBefore(event);
      if (uses[event] > 0) {
        if (free.isEmpty()) {
          free.push(kept.size());
          kept.add(new int[width + 1]);
          requireRoom((long) latest.length + kept.size());
        }
        int[] copy = kept.get(free.topInt());
        System.arraycopy(clock, 0, copy, 0, width);
        copy[width] = uses[event];
        uses[event] = free.popInt();
      }
      if (test.test(event)) {
        return true;
      }
    }
    return false;
  }

  /** By the last tick in their past, and then by their messages. */
  private int[] inOrder() {
    if (!order.hasTicks()) {
      return run.topologicalOrder();
    }
    int[] sorted = new int[run.events()];
    int[] next = new int[order.first(order.processes()) - sorted.length + 2];
    for (int event = 0; event < sorted.length; event++) {
      next[order.lastTickBefore(event) + 1]++;
    }
    for (int tick = 1; tick < next.length; tick++) {
      next[tick] += next[tick - 1];
    }
    for (int event : run.topologicalOrder()) {
      sorted[next[order.lastTickBefore(event)]++] = event;
    }
    return sorted;
  }

  private void requireRoom(long clocks) {
    if (clocks * clock.length > CheckerLimits.SWEPT_CLOCK_ENTRIES) {
      throw new CheckerLimitReached("the run's vector clocks are too large for the checker");
    }
  }

  private static void raise(int[] clock, int[] other) {
    for (int process = 0; process < clock.length; process++) {
      clock[process] = Math.max(clock[process], other[process]);
    }
  }
}
