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

  static JobClaim started(JobClaim claim) {
    return claim.withAttempts(claim.attempts() + 1, claim.failure());
  }

  /** The attempt ended through no fault of the job's. */
  static JobClaim excused(JobClaim claim) {
    return claim.withAttempts(Math.max(0, claim.attempts() - 1), claim.failure());
  }

  static Duration pause(JobClaim claim) {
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
