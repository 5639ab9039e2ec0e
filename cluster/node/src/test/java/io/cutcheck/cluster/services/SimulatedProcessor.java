package io.cutcheck.cluster.services;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Processor;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.query.meter.SafePoint;
import java.time.Duration;
import java.util.concurrent.CancellationException;

/**
 * One core, so slow that a tiny run takes it as long as a full-size one takes a real core. The real
 * reader and engine do the work, and virtual time is spent at their safe points. Copying files goes
 * before all that, as it does on a real node, and a new process is slow until it has done some
 * work.
 */
final class SimulatedProcessor implements Processor {
  private static final long FULL_SIZE_COST = 214;
  private static final Duration BETWEEN_SAFE_POINTS = Duration.ofMillis(50);
  private static final double COLD_SLOWDOWN = 2.5;
  private static final double WARMING_SECONDS = 6;

  /** What each step takes a warm core of the usual speed. */
  record Times(Duration reading, Duration question) {}

  private final SimulatedNode node;
  private final Clock clock;
  private final Times times;
  private final double slowness;
  private double workedSeconds;
  private long copyingUntilNanos;
  private long copiedNanos;
  private long givenNanos;
  private double share = 1;

  SimulatedProcessor(SimulatedNode node, Times times, double slowness) {
    this.node = node;
    this.clock = node.tasks().clock();
    this.times = times;
    this.slowness = slowness;
  }

  /** As if the process had run for long. */
  void warm() {
    workedSeconds = Double.POSITIVE_INFINITY;
  }

  /**
   * Takes the core for so long, after other copying, and returns how long it is until that ends.
   */
  Duration copy(Duration time) {
    long nanos = (long) (time.toNanos() * slowness);
    copiedNanos += nanos;
    copyingUntilNanos = Math.max(copyingUntilNanos, clock.nanoTime()) + nanos;
    return Duration.ofNanos(copyingUntilNanos - clock.nanoTime());
  }

  @Override
  public void start(Runnable work, int niceness) {
    node.threads().newThread(work).start();
  }

  /** A step is paid for at its first safe point. A new question shows by its time starting anew. */
  @Override
  public SafePoint safePoint(Permit permit) {
    return new SafePoint() {
      private Duration paidUpTo;

      @Override
      public void reach() {
        if (paidUpTo == null || permit.questionTime().compareTo(paidUpTo) < 0) {
          compute(permit, isReading() ? times.reading() : times.question());
          paidUpTo = permit.questionTime();
        }
        permit.reach();
      }
    };
  }

  @Override
  public long cost(long traceBytes) {
    return FULL_SIZE_COST;
  }

  @Override
  public Duration timeGiven() {
    return Duration.ofNanos(givenNanos + copiedNanos);
  }

  @Override
  public Duration timeServing() {
    return Duration.ofNanos(copiedNanos - Math.max(0, copyingUntilNanos - clock.nanoTime()));
  }

  /** From now on its process gets only this share of the core. */
  void throttle(double part) {
    share = part;
  }

  private static boolean isReading() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(at -> at.getClassName().endsWith(".trace.Traces")));
  }

  private void compute(Permit permit, Duration work) {
    double end = work.toMillis() / 1e3;
    for (double done = 0; done < end; ) {
      permit.reach();
      long copiedBefore = copiedNanos;
      try {
        clock.sleep(BETWEEN_SAFE_POINTS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new CancellationException("the node was killed");
      }
      long nanos = Math.max(0, BETWEEN_SAFE_POINTS.toNanos() - (copiedNanos - copiedBefore));
      nanos = (long) (nanos * share);
      givenNanos += nanos;
      double cold = 1 + COLD_SLOWDOWN * Math.exp(-workedSeconds / WARMING_SECONDS);
      double seconds = nanos / 1e9 / slowness / cold;
      done += seconds;
      workedSeconds += seconds;
    }
  }
}
