package io.cutcheck.cluster.catalog.check;

import java.util.Locale;

/**
 * Which node is to finish a check. It only saves effort: any node's result would be the same.
 *
 * @param attempts how often the job was started, since it last made progress, without finishing
 * @param failure what went wrong last, or null
 * @param moved whether it has changed hands since it was last started
 * @param lostSeconds the core time that preemption and theft have cost it, on all nodes
 * @param since the block in which it joined this owner's queue, so that an owner can ask for just
 *     what is new. Zero until it is written
 */
public record JobClaim(
    String owner,
    JobOrigin origin,
    int attempts,
    String failure,
    boolean moved,
    long lostSeconds,
    long since) {
  public static final int SET_ASIDE_AFTER_FAILURES = 3;
  public static final int SET_ASIDE_AFTER_CRASHES = 5;

  public static JobClaim of(String owner, JobOrigin origin) {
    return new JobClaim(owner, origin, 0, null, false, 0, 0);
  }

  public JobClaim movedTo(String node) {
    return new JobClaim(node, origin, attempts, failure, true, lostSeconds, 0);
  }

  public JobClaim withAttempts(int count, String why) {
    return new JobClaim(owner, origin, count, why, false, lostSeconds, since);
  }

  public JobClaim havingLost(long seconds) {
    return new JobClaim(
        owner, origin, attempts, failure, moved, Math.max(lostSeconds, seconds), since);
  }

  /** Only the attempt that is under way still counts. */
  public JobClaim afterProgress() {
    return withAttempts(Math.min(attempts, 1), failure);
  }

  JobClaim queuedAt(long block) {
    return since != 0
        ? this
        : new JobClaim(owner, origin, attempts, failure, moved, lostSeconds, block);
  }

  /** Whether the owner has yet to start it. An owner counts an attempt as it does so. */
  public boolean waits() {
    return attempts == 0 || moved;
  }

  /** How many attempts it has had beyond those after which it is set aside. Negative before. */
  public int excessAttempts() {
    return attempts - (failure == null ? SET_ASIDE_AFTER_CRASHES : SET_ASIDE_AFTER_FAILURES);
  }

  /** A kill leaves no failure, and so tells nothing. */
  boolean lackedMemory() {
    return failure != null && failure.toLowerCase(Locale.ROOT).contains("memory");
  }

  public boolean isSetAside() {
    return excessAttempts() >= 0;
  }
}
