package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.check.JobClaim;
import java.time.Duration;

/**
 * Decides how long a job that keeps failing, and is set aside, waits before its next attempt. No
 * job is ever dropped, because a crash that the job caused looks just like an operator's {@code
 * kill}.
 */
public final class RetryPolicy {
  private static final Duration FIRST_PAUSE = Duration.ofSeconds(15);
  private static final int MOST_DOUBLINGS = 8;

  private RetryPolicy() {}

  /** Whether to give it the whole heap, so that it neither lacks memory nor harms other work. */
  static boolean runsAlone(JobClaim claim) {
    return claim.failure() != null || claim.attempts() >= JobClaim.SET_ASIDE_AFTER_FAILURES;
  }

  /**
   * Whether an attempt must be counted first: a job that takes its machine down can't do so after.
   */
  static boolean isSuspect(JobClaim claim) {
    return claim.attempts() > 0 || claim.failure() != null;
  }

  /** The first attempt was not counted when it began. */
  static JobClaim started(JobClaim claim) {
    return claim.withAttempts(Math.max(1, claim.attempts()) + 1, claim.failure());
  }

  static JobClaim failed(JobClaim claim, String why) {
    return claim.withAttempts(Math.max(1, claim.attempts()), why);
  }

  /** The attempt ended through no fault of the job's. */
  static JobClaim excused(JobClaim claim) {
    return claim.withAttempts(Math.max(0, claim.attempts() - 1), claim.failure());
  }

  public static Duration pause(JobClaim claim) {
    return FIRST_PAUSE.multipliedBy(1L << Math.min(claim.excessAttempts(), MOST_DOUBLINGS));
  }

  public static String describe(JobClaim claim) {
    return "set aside after %d failed attempts (%s); tried again after %d s"
        .formatted(
            claim.attempts(),
            claim.failure() == null ? "its node died each time" : claim.failure(),
            pause(claim).toSeconds());
  }
}
