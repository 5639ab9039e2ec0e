package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.JobClaim;
import java.time.Duration;

/**
 * Decides when a job that keeps failing is set aside, and how long it waits before its next
 * attempt. No job is ever dropped, because a crash that the job caused looks just like an
 * operator's {@code kill}.
 */
public final class RetryPolicy {
  private static final int AFTER_FAILURES = 3;
  private static final int AFTER_CRASHES = 5;
  private static final Duration FIRST_PAUSE = Duration.ofSeconds(15);
  private static final int MOST_DOUBLINGS = 8;

  private RetryPolicy() {}

  public static boolean isSetAside(JobClaim claim) {
    return claim != null && excess(claim) >= 0;
  }

  /** Whether to give it the whole heap, so that it neither lacks memory nor harms other work. */
  static boolean runsAlone(JobClaim claim) {
    return claim.failure() != null || claim.attempts() >= AFTER_FAILURES;
  }

  static JobClaim started(JobClaim claim) {
    return claim.withAttempts(claim.attempts() + 1, claim.failure());
  }

  /** Only the attempt that is under way still counts. */
  static JobClaim afterProgress(JobClaim claim) {
    return claim.withAttempts(Math.min(claim.attempts(), 1), claim.failure());
  }

  /** The attempt ended through no fault of the job's. */
  static JobClaim excused(JobClaim claim) {
    return claim.withAttempts(Math.max(0, claim.attempts() - 1), claim.failure());
  }

  static Duration pause(JobClaim claim) {
    return FIRST_PAUSE.multipliedBy(1L << Math.min(excess(claim), MOST_DOUBLINGS));
  }

  public static String describe(JobClaim claim) {
    return "set aside after %d failed attempts (%s); tried again after %d s"
        .formatted(
            claim.attempts(),
            claim.failure() == null ? "its node died each time" : claim.failure(),
            pause(claim).toSeconds());
  }

  private static int excess(JobClaim claim) {
    return claim.attempts() - (claim.failure() == null ? AFTER_CRASHES : AFTER_FAILURES);
  }
}
