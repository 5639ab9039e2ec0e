package io.cutcheck.previous.upload;

import java.time.Duration;

/**
 * How slow this machine is, going by the last large runs that it has validated. Machines of one
 * kind differ by up to two times, and a backlog takes a slow one that much longer.
 */
final class MachineSpeed {
  /** A round figure for a small machine. Only the ratio between two nodes matters. */
  private static final double USUAL_MILLIS_A_COST = 15;

  /** The time of a smaller run says more about the run than about the machine. */
  private static final long LEAST_COST = 16;

  private static final double NEWEST_WEIGHT = 0.3;
  private static final double LEAST_SLOWNESS = 0.5;
  private static final double MOST_SLOWNESS = 2;

  private double slowness = 1;

  synchronized void recordValidation(long cost, Duration coreTime) {
    if (cost >= LEAST_COST) {
      double seen = coreTime.toMillis() / (cost * USUAL_MILLIS_A_COST);
      slowness += NEWEST_WEIGHT * (Math.clamp(seen, LEAST_SLOWNESS, MOST_SLOWNESS) - slowness);
    }
  }

  /**
   * Slowness counts twice. An upload that comes to a slow machine pauses a check for longer, and
   * that check is among the longest waits already.
   */
  synchronized long scale(long backlog) {
    return (long) Math.ceil(backlog * slowness * slowness);
  }
}
