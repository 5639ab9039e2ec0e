package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.function.IntPredicate;

/**
 * Goes through the events, each after all that precede it, and knows the past of the present one.
 * Vector clocks give what its messages put there. A path needs at most one jump by the wall clocks,
 * so the ticks' labels give the rest.
 */
public final class PastSweep {
  private static final int LONGS_PER_STEP = 6;
  private static final int STEPS_PER_CHARGE = 1024;

  private final Run run;
  private final HappenedBefore order;
  private final Meter meter;

  private final ClockLayout layout;

  /** The states that messages put in the present event's past. */
  private long[] clock;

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
    this.layout = new ClockLayout(run, followed);
    this.clock = new long[layout.longs()];
  }

  /** Whether an event of this process is the present one, or before it. */
  public boolean has(int process, int event) {
    return layout.state(clock, process) > event - run.first(process)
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
    for (int slot = receipts[run.events()] - 1; slot >= 0; slot--) {
      uses[sends[slot]]++;
    }
    int width = clock.length;
    requireRoom(run.processes());
    long[][] latest = new long[run.processes()][width];
    int[] stateOfReceipt = new int[run.processes()];
    // A sender's clock is followed by its uses. Its entry in uses is then its number in this array.
    long[][] kept = new long[0][];
    int keptCount = 0;
    IntArrayList free = new IntArrayList();
    long steps = 0;
    for (int event : inOrder()) {
      int process = run.processOf(event);
      int state = event - run.first(process) + 1;
      long[] own = latest[process];
      for (int slot = receipts[event], end = receipts[event + 1]; slot < end; slot++) {
        int number = uses[sends[slot]];
        long[] sent = kept[number];
        if (layout.state(sent, process) >= stateOfReceipt[process]) {
          // Only its own entry has risen since a state that the sender has.
          System.arraycopy(sent, 0, own, 0, width);
        } else {
          layout.raise(own, sent);
        }
        stateOfReceipt[process] = state;
        steps += width / LONGS_PER_STEP;
        if (--sent[width] == 0) {
          free.push(number);
        }
      }
      steps += 2;
      if (steps >= STEPS_PER_CHARGE) {
        meter.charge(steps);
        steps = 0;
      }
      layout.setState(own, process, state);
      clock = own;
      lastTick = order.lastTickBefore(event);
      if (uses[event] > 0) {
        if (free.isEmpty()) {
          requireRoom(latest.length + keptCount + 1L);
          kept = ObjectArrays.grow(kept, keptCount + 1);
          kept[keptCount] = new long[width + 1];
          free.push(keptCount++);
        }
        long[] copy = kept[free.topInt()];
        System.arraycopy(own, 0, copy, 0, width);
        copy[width] = uses[event];
        uses[event] = free.popInt();
      }
      if (test.test(event)) {
        meter.charge(steps);
        return true;
      }
    }
    meter.charge(steps);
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
    if (clocks * clock.length * (Long.BYTES / Integer.BYTES) > CheckerLimits.SWEPT_CLOCK_ENTRIES) {
      throw new CheckerLimitReached("the run's vector clocks are too large for the checker");
    }
  }
}
