package io.cutcheck.previous.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * Which node is to finish a check. It only saves effort: any node's result would be the same.
 *
 * @param attempts how often the job was started, since it last made progress, without finishing
 * @param failure what went wrong last, or null
 * @param moved whether it has changed hands since it was last started
 * @param lostSeconds the core time that preemption and theft have cost it, on all nodes
 */
public record JobClaim(
    String owner,
    @JsonProperty("lane") JobOrigin origin,
    @JsonProperty("strikes") int attempts,
    String failure,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean moved,
    @JsonProperty("lost") @JsonInclude(JsonInclude.Include.NON_DEFAULT) long lostSeconds) {
  public JobClaim(String owner, JobOrigin origin, int attempts, String failure) {
    this(owner, origin, attempts, failure, false, 0);
  }

  public JobClaim movedTo(String node) {
    return new JobClaim(node, origin, attempts, failure, true, lostSeconds);
  }

  public JobClaim withAttempts(int count, String why) {
    return new JobClaim(owner, origin, count, why, false, lostSeconds);
  }

  public JobClaim havingLost(long seconds) {
    return new JobClaim(owner, origin, attempts, failure, moved, Math.max(lostSeconds, seconds));
  }

  /** Whether the owner has yet to start it. An owner counts an attempt as it does so. */
  public boolean waits() {
    return attempts == 0 || moved;
  }
}
