package io.cutcheck.cluster.catalog.check;

import java.util.Locale;

/**
 * A check's place in the one queue, and what has befallen it so far. Who works on it is in no row:
 * that only saves effort, since anybody's result would be the same.
 *
 * @param line the batch that asked first. Lines share the cores. Null until it is written
 * @param attempts how often the job was started, since it last made progress, without finishing. A
 *     first attempt costs no command, so zero means at most one
 * @param failure what went wrong last, or null
 * @param lostSeconds the core time that preemption and moves have cost it, on all machines
 * @param since the block in which it joined its line, so that the leader can ask for just what is
 *     new. Zero until it is written
 */
public record JobClaim(
    JobOrigin origin, String line, int attempts, String failure, long lostSeconds, long since) {
  public static final int SET_ASIDE_AFTER_FAILURES = 3;
  public static final int SET_ASIDE_AFTER_CRASHES = 5;

  public static JobClaim of(JobOrigin origin) {
    return new JobClaim(origin, null, 0, null, 0, 0);
  }

  public JobClaim withAttempts(int count, String why) {
    return new JobClaim(origin, line, count, why, lostSeconds, since);
  }

  public JobClaim havingLost(long seconds) {
    return new JobClaim(origin, line, attempts, failure, Math.max(lostSeconds, seconds), since);
  }

  /** Only the attempt that is under way still counts. */
  public JobClaim afterProgress() {
    return withAttempts(Math.min(attempts, 1), failure);
  }

  public JobClaim queued(String inLine, long block) {
    return new JobClaim(origin, inLine, attempts, failure, lostSeconds, block);
  }

  /** How many attempts it has had beyond those after which it is set aside. Negative before. */
  public int excessAttempts() {
    return attempts - (failure == null ? SET_ASIDE_AFTER_CRASHES : SET_ASIDE_AFTER_FAILURES);
  }

  /** A kill leaves no failure, and so tells nothing. */
  public boolean lackedMemory() {
    return failure != null && failure.toLowerCase(Locale.ROOT).contains("memory");
  }

  public boolean isSetAside() {
    return excessAttempts() >= 0;
  }
}
