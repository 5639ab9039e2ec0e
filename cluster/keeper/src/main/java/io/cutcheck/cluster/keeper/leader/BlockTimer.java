package io.cutcheck.cluster.keeper.leader;

import io.cutcheck.cluster.common.Clock;
import java.time.Duration;

/** Lets other threads see how long a leader's blocks take, and so how long commands wait. */
public final class BlockTimer {
  private final Clock clock;
  private volatile Long beganAtNanos;
  private volatile Duration last = Duration.ZERO;

  BlockTimer(Clock clock) {
    this.clock = clock;
  }

  void begin() {
    beganAtNanos = clock.nanoTime();
  }

  void end() {
    last = clock.since(beganAtNanos);
    beganAtNanos = null;
  }

  /** Whether the last block took so long, or the one under way has by now. */
  public boolean exceeds(Duration limit) {
    return last.compareTo(limit) >= 0
        || beganAtNanos instanceof Long began && clock.hasElapsed(limit, began);
  }
}
