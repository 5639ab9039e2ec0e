package io.cutcheck.cluster;

import java.time.Duration;
import java.util.function.Supplier;

/**
 * Tells how well this process is being run, from how late a short nap ends. For one thread, but for
 * its two answers.
 */
final class StallGauge {
  static final Duration NAP = Duration.ofMillis(20);
  private static final long STALL_NANOS = Duration.ofMillis(30).toNanos();
  private static final long LONG_STALL_NANOS = Duration.ofMillis(250).toNanos();
  private static final long WINDOW_NANOS = Duration.ofMillis(600).toNanos();
  private static final long STEADY_AFTER_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long STARVED_FOR_NANOS = Duration.ofSeconds(3).toNanos();

  /** One or two are a pause, which is over by the time that it is noticed. */
  private static final int LEAST_STALLS = 4;

  private final Supplier<Duration> cpuTime;
  private long wokeAtNanos;
  private long windowAtNanos;
  private Duration cpuAtWindow;
  private int stalls;
  private long stalledNanos;
  private long longStallAtNanos;
  private Long starvedAtNanos;
  private volatile boolean starved;
  private volatile boolean steady;

  StallGauge(long now, Supplier<Duration> cpuTime) {
    this.cpuTime = cpuTime;
    wokeAtNanos = now;
    windowAtNanos = now;
    longStallAtNanos = now;
    cpuAtWindow = cpuTime.get();
  }

  /** A {@link #NAP} has ended. */
  void wake(long now) {
    long late = now - wokeAtNanos - NAP.toNanos();
    wokeAtNanos = now;
    if (late >= STALL_NANOS) {
      stalls++;
      stalledNanos += late;
    }
    if (late >= LONG_STALL_NANOS) {
      longStallAtNanos = now;
    }
    long window = now - windowAtNanos;
    if (window >= WINDOW_NANOS) {
      // The collector stalls a process too, but it computes meanwhile.
      Duration cpu = cpuTime.get();
      if (stalls >= LEAST_STALLS
          && 3 * stalledNanos > 2 * window
          && 4 * cpu.minus(cpuAtWindow).toNanos() < window) {
        starvedAtNanos = now;
      }
      windowAtNanos = now;
      cpuAtWindow = cpu;
      stalls = 0;
      stalledNanos = 0;
    }
    starved = starvedAtNanos != null && now - starvedAtNanos < STARVED_FOR_NANOS;
    steady = !starved && now - longStallAtNanos >= STEADY_AFTER_NANOS;
  }

  /** Whether it is stopped again and again, and gets under a quarter of a core. */
  boolean isStarved() {
    return starved;
  }

  /** Whether it has run for a minute with no long stall. */
  boolean isSteady() {
    return steady;
  }
}
