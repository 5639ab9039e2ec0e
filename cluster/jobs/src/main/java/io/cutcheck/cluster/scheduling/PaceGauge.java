package io.cutcheck.cluster.scheduling;

import io.cutcheck.cluster.common.Clock;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Tells whether this machine is slow: whether its work, while it had a core from the scheduler, has
 * lately got less than a third of one from the system. Waiting counts against it too, unless that
 * is excused. No job is slow for being long. For one thread at a time.
 */
public final class PaceGauge {
  private static final Duration LEAST_SAMPLE = Duration.ofMillis(400);
  private static final int SLOW_DIVISOR = 3;

  /** A slow machine gets no work while others have room, so it is tried again after this. */
  private static final Duration REMEMBERED = Duration.ofSeconds(10);

  private final Scheduler scheduler;
  private final Supplier<Duration> excused;
  private final Clock clock;
  private Duration granted = Duration.ZERO;
  private Duration given;
  private Long slowAtNanos;

  public PaceGauge(Scheduler scheduler, Supplier<Duration> excused, Clock clock) {
    this.excused = excused;
    this.scheduler = scheduler;
    this.clock = clock;
    given = scheduler.processor().timeGiven();
  }

  public boolean isSlow() {
    Duration grantedNow =
        Stream.of(WorkClass.values())
            .filter(it -> it != WorkClass.SPARE)
            .map(scheduler::timeUsedBy)
            .reduce(Duration.ZERO, Duration::plus)
            .minus(excused.get());
    Duration sample = grantedNow.minus(granted);
    if (sample.compareTo(LEAST_SAMPLE) >= 0) {
      Duration givenNow = scheduler.processor().timeGiven();
      boolean slow = givenNow.minus(given).multipliedBy(SLOW_DIVISOR).compareTo(sample) < 0;
      slowAtNanos = slow ? Long.valueOf(clock.nanoTime()) : null;
      granted = grantedNow;
      given = givenNow;
    }
    return slowAtNanos != null && !clock.hasElapsed(REMEMBERED, slowAtNanos);
  }
}
