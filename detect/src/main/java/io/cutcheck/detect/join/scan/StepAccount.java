package io.cutcheck.detect.join.scan;

import io.cutcheck.query.meter.Meter;

/** Passes a join's many small charges on to its meter in batches, and lets the join stop early. */
public final class StepAccount {
  private static final int BATCH = 1 << 12;

  private final Meter meter;
  private long pending;
  private long deadline = Long.MAX_VALUE;

  public StepAccount(Meter meter) {
    this.meter = meter;
  }

  void charge(long steps) {
    pending += steps;
    if (pending > BATCH) {
      long due = pending;
      pending = 0;
      meter.charge(due);
      if (meter.used() > deadline) {
        throw new JoinAbandoned();
      }
    }
  }

  long used() {
    return meter.used() + pending;
  }

  /** Abandons the join after so many more steps, unless an earlier call said sooner. */
  void stopWithin(long steps) {
    deadline = Math.min(deadline, used() + steps);
  }
}
