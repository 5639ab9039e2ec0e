package io.cutcheck.cluster.keeper.upkeep;

import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.order.DueWork;
import io.cutcheck.cluster.common.Clock;
import java.time.Duration;

/** Adds a few steps of orders and expiry to each block, while any is due. */
public final class OrderSteps {

  /**
   * A block costs as much as several steps, most of all in a bucket, but commands wait for them.
   */
  private static final int STEPS_A_BLOCK = 10;

  private static final Duration TIME_A_BLOCK = Duration.ofMillis(150);

  private static final long BYTES_A_BLOCK = 4 << 20;

  private final Clock clock;
  private boolean mayHaveMore = true;

  public OrderSteps(Clock clock) {
    this.clock = clock;
  }

  /** Work comes due only by a block, so there is none until the next if the last had none. */
  public boolean isDue() {
    return mayHaveMore;
  }

  /** Until the next block. */
  public void postpone() {
    mayHaveMore = false;
  }

  public void record(Transaction tx) {
    mayHaveMore = false;
    long start = clock.nanoTime();
    for (int step = 0;
        step < STEPS_A_BLOCK
            && (step == 0 || !clock.hasElapsed(TIME_A_BLOCK, start) && tx.bytes() < BYTES_A_BLOCK)
            && DueWork.isDue(tx);
        step++) {
      DueWork.step(tx);
      mayHaveMore = tx.bytes() > 0;
    }
  }
}
