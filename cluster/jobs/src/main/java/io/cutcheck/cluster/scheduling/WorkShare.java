package io.cutcheck.cluster.scheduling;

import java.time.Duration;

/**
 * How much of a core the work that was granted one has lately had, since a node's copying and
 * answering go first. A question's time limits count only that, or a short one would pass for long
 * on a node that takes many uploads. For one thread at a time.
 */
final class WorkShare {
  private static final long SAMPLE_NANOS = Duration.ofMillis(500).toNanos();

  /** So that a long question is found out in the end, whatever else the node does. */
  private static final double LEAST = 0.1;

  private final Processor processor;
  private long sampledAtNanos;
  private Duration serving;
  private double share = 1;

  WorkShare(Processor processor, long now) {
    this.processor = processor;
    sampledAtNanos = now;
    serving = processor.timeServing();
  }

  double at(long now) {
    if (now - sampledAtNanos >= SAMPLE_NANOS) {
      Duration before = serving;
      serving = processor.timeServing();
      double taken = (double) serving.minus(before).toNanos() / (now - sampledAtNanos);
      share = Math.clamp(1 - taken, LEAST, 1);
      sampledAtNanos = now;
    }
    return share;
  }
}
