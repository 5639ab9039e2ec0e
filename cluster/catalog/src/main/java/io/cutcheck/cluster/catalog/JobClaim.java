package io.cutcheck.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * Which node is to finish a check. It only saves effort: any node's result would be the same.
 *
 * @param attempts how often the job was started, since it last made progress, without finishing
 * @param failure what went wrong last, or null
 * @param moved whether it has changed hands since it was last started
 */
public record JobClaim(
    String owner,
    @JsonProperty("lane") JobOrigin origin,
    @JsonProperty("strikes") int attempts,
    String failure,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean moved) {
  public JobClaim(String owner, JobOrigin origin, int attempts, String failure) {
    this(owner, origin, attempts, failure, false);
  }

  public JobClaim movedTo(String node) {
    return new JobClaim(node, origin, attempts, failure, true);
  }

  public JobClaim withAttempts(int count, String why) {
    return new JobClaim(owner, origin, count, why);
  }

  /** Whether the owner has yet to start it. An owner counts an attempt as it does so. */
  public boolean waits() {
    return attempts == 0 || moved;
  }
}
