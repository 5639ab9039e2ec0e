package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;

/** One entry of one process's vector clocks. */
public final class PastCounts {
  private PastCounts() {}

  /** For each state of the process, how many events of the other are in its past. */
  public static int[] of(HappenedBefore order, int process, int other, Meter meter) {
    CutInterval whole = CutInterval.whole(order);
    var cut = new CausalClosure(whole, true, whole.allProcesses(), null, meter);
    int[] counts = new int[whole.width(process) + 1];
    for (int state = 1; state < counts.length; state++) {
      cut.moveTo(process, state);
      cut.close();
      counts[state] = cut.state(other);
    }
    return counts;
  }
}
