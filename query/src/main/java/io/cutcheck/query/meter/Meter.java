package io.cutcheck.query.meter;

/**
 * Counts steps of work against a limit. A step is a few nanoseconds of work, and never a reading of
 * the clock, so a limit is reached at the same point on every machine. Every so many steps the
 * meter passes its {@link SafePoint}. For one thread at a time; see {@link #forOtherThread}.
 */
public final class Meter {
  private static final long STEPS_BETWEEN_SAFE_POINTS = 1 << 16;

  private final Meter parent;
  private final SafePoint safePoint;
  private long limit;
  private long used;
  private long untilSafePoint;

  private Meter(Meter parent, long limit, SafePoint safePoint) {
    this.parent = parent;
    this.limit = limit;
    this.safePoint = safePoint;
  }

  public static Meter of(long limit, SafePoint safePoint) {
    return new Meter(null, limit, safePoint);
  }

  public static Meter unlimited() {
    return of(Long.MAX_VALUE, SafePoint.ON_INTERRUPT);
  }

  /** A meter for one part of the work. What it counts is counted here too. */
  public Meter share(long mostSteps) {
    return new Meter(this, Math.min(mostSteps, remaining()), safePoint);
  }

  /** Lowers the limit, if need be, so that at most so many more steps may be taken. */
  public void allowOnly(long moreSteps) {
    if (moreSteps < remaining()) {
      limit = used + moreSteps;
    }
  }

  /** A meter with its own count and limit, which passes the same safe point. */
  public Meter forOtherThread(long mostSteps) {
    return of(mostSteps, safePoint);
  }

  /**
   * Counts work against the limit.
   *
   * @throws OutOfSteps if the limit has been passed
   */
  public void charge(long steps) {
    for (Meter meter = this; meter != null; meter = meter.parent) {
      long total = meter.used + steps;
      meter.used = total < 0 ? Long.MAX_VALUE : total;
    }
    poll(steps);
    if (used > limit) {
      throw new OutOfSteps();
    }
  }

  /**
   * Lets work be paused or cancelled without counting it. This is for results that are cached
   * between questions: a verdict must not depend on which question paid for them.
   */
  public void poll(long steps) {
    untilSafePoint -= steps;
    if (untilSafePoint < 0) {
      untilSafePoint = STEPS_BETWEEN_SAFE_POINTS;
      safePoint.reach();
    }
  }

  public SafePoint safePoint() {
    return safePoint;
  }

  public long used() {
    return used;
  }

  public long remaining() {
    return Math.max(0, limit - used);
  }
}
