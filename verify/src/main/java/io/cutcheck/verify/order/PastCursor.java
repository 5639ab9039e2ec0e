package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;

/** The vector clocks of one process, one state after another, in one pass over the run for all. */
public final class PastCursor {
  private final int process;
  private final CausalClosure past;

  public PastCursor(HappenedBefore order, int process, Meter meter) {
    CutInterval whole = CutInterval.whole(order);
    this.process = process;
    this.past = new CausalClosure(whole, true, whole.allProcesses(), null, meter);
  }

  /** Moves on to a later state. */
  public void advanceTo(int state) {
    past.moveTo(process, state);
    past.close();
  }

  /** How many events of the other process are in the present state's past. */
  public int count(int other) {
    return past.state(other);
  }
}
