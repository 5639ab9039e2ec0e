package io.cutcheck.verify.induction;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.run.Run;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The vector clock of each process, while the events are passed in a topological order. A send's
 * clock is kept only until its messages have arrived. If too many are on their way, a message tells
 * of its send alone.
 */
final class RunningClocks {

  private final Run run;
  private final Meter meter;
  private final int width;
  private final int[] firstReceipts;
  private final int[] sends;
  private final int[][] clocks;

  /** By send, its clock and then how many receives await it. */
  private final int[][] onTheirWay;

  private final Deque<int[]> spare = new ArrayDeque<>();
  private long keptEntries;

  RunningClocks(HappenedBefore order, Meter meter) {
    this.run = order.run();
    this.meter = meter;
    width = order.processes();
    firstReceipts = run.firstReceipts();
    sends = run.sendsReceived();
    meter.charge((long) width * width / 16);
    clocks = new int[run.processes()][width];
    onTheirWay = new int[run.events()][];
  }

  /** For each process, a number of its events that this one's last event needs. */
  int[] of(int process) {
    return clocks[process];
  }

  void pass(int event, int process) {
    int[] clock = clocks[process];
    clock[process]++;
    for (int slot = firstReceipts[event]; slot < firstReceipts[event + 1]; slot++) {
      receive(sends[slot], clock);
    }
    keep(event, clock);
  }

  private void receive(int send, int[] clock) {
    int[] sent = onTheirWay[send];
    if (sent == null) {
      addSend(send, clock, run);
      return;
    }
    meter.charge(width / 16);
    for (int process = 0; process < clock.length; process++) {
      clock[process] = Math.max(clock[process], sent[process]);
    }
    if (--sent[width] == 0) {
      onTheirWay[send] = null;
      spare.push(sent);
    }
  }

  static void addSend(int send, int[] clock, Run run) {
    int sender = run.processOf(send);
    clock[sender] = Math.max(clock[sender], send - run.first(sender) + 1);
  }

  private void keep(int event, int[] clock) {
    int receives = 0;
    for (int message = run.firstSent(event), end = run.firstSent(event + 1);
        message < end;
        message++) {
      receives += run.receive(message) == Run.LOST ? 0 : 1;
    }
    if (receives > 0 && spare.isEmpty() && keptEntries < CheckerLimits.MOST_KEPT_ENTRIES) {
      keptEntries += width;
      spare.push(new int[width + 1]);
    }
    if (receives > 0 && !spare.isEmpty()) {
      int[] copy = spare.pop();
      System.arraycopy(clock, 0, copy, 0, width);
      copy[width] = receives;
      onTheirWay[event] = copy;
    }
  }
}
