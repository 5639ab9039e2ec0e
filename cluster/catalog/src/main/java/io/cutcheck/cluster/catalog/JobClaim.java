package io.cutcheck.cluster.catalog;

/**
 * Which node is to finish a check. It only saves effort: any node's result would be the same.
 *
 * @param strikes how often the job was started, since it last made progress, without finishing
 * @param failure what went wrong last, or null
 */
public record JobClaim(String owner, Lane lane, int strikes, String failure) {
  public JobClaim movedTo(String node) {
    return new JobClaim(node, lane, strikes, failure);
  }

  public JobClaim withStrikes(int count, String why) {
    return new JobClaim(owner, lane, count, why);
  }
}
