package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.catalog.DamagedRows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.order.WorkOff;
import io.cutcheck.cluster.common.Clock;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds a few steps of orders, expiry and dealing out to each block, while any is due. */
final class WorkOffDuty {
  private static final Logger LOG = LoggerFactory.getLogger(WorkOffDuty.class);
  private static final Duration AFTER_BUG = Duration.ofSeconds(10);

  /**
   * A block costs as much as several steps, most of all in a bucket, but commands wait for them.
   */
  private static final int STEPS_A_BLOCK = 10;

  private static final Duration TIME_A_BLOCK = Duration.ofMillis(150);

  private final Clock clock;
  private boolean mayHaveMore = true;
  private Long failedAtNanos;

  WorkOffDuty(Clock clock) {
    this.clock = clock;
  }

  /** Work comes due only by a block, so there is none until the next if the last had none. */
  boolean isDue() {
    return mayHaveMore;
  }

  /** A step that fails has a bug, which must not hold up the commands. */
  void record(Transaction tx) {
    mayHaveMore = false;
    if (failedAtNanos != null && !clock.hasElapsed(AFTER_BUG, failedAtNanos)) {
      return;
    }
    try {
      long start = clock.nanoTime();
      for (int step = 0;
          step < STEPS_A_BLOCK
              && (step == 0 || !clock.hasElapsed(TIME_A_BLOCK, start))
              && WorkOff.isDue(tx);
          step++) {
        tx.atomically(new WorkOff()::apply);
        mayHaveMore = tx.bytes() > 0;
      }
    } catch (DamagedRows damage) {
      throw damage;
    } catch (RuntimeException e) {
      LOG.error("working off orders and expiry failed", e);
      failedAtNanos = clock.nanoTime();
    }
  }
}
