package io.cutcheck.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * Which node is to finish a check. It only saves effort: any node's result would be the same.
 *
 * @param attempts how often the job was started, since it last made progress, without finishing
 * @param failure what went wrong last, or null
 */
public record JobClaim(
    String owner,
    @JsonProperty("lane") JobOrigin origin,
    @JsonProperty("strikes") int attempts,
    String failure) {
  public JobClaim movedTo(String node) {
    return new JobClaim(node, origin, attempts, failure);
  }

  public JobClaim withAttempts(int count, String why) {
    return new JobClaim(owner, origin, count, why);
  }
}
