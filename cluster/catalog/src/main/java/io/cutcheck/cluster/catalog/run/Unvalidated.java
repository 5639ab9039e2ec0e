package io.cutcheck.cluster.catalog.run;

import io.cutcheck.cluster.catalog.node.NodeLimits;
import java.util.List;
import java.util.stream.Stream;

/**
 * How a stored run is to be read for the first time. All of it is in the run's row, so whoever has
 * the job needs nothing else, and gives the same answer.
 *
 * @param limits those of the node that took the upload, or of a larger one
 * @param exceeded the limits for which it has proved too large so far
 * @param wantsDigest whether it was sent to a batch, which needs the digest of its logs
 * @param wasAccepted whether the logs come from the store, and are read as a stored run's are
 * @param acknowledged whether a client was told 202, and so looks for a rejection in the report
 */
public record Unvalidated(
    NodeLimits limits,
    List<Exceeded> exceeded,
    boolean wantsDigest,
    boolean wasAccepted,
    boolean acknowledged) {

  /** Limits that were too low, in their memory or else in something that is counted. */
  public record Exceeded(NodeLimits limits, boolean memory) {
    boolean isExceededBy(NodeLimits other) {
      return memory ? other.hasMoreMemoryThan(limits) : other.allowsMoreThan(limits);
    }
  }

  /** Whether a node with those limits might do better than all that were tried. */
  public boolean mayFit(NodeLimits other) {
    return exceeded.stream().allMatch(it -> it.isExceededBy(other));
  }

  public Unvalidated having(Exceeded more) {
    List<Exceeded> all = Stream.concat(exceeded.stream(), Stream.of(more)).distinct().toList();
    return new Unvalidated(limits, all, wantsDigest, wasAccepted, acknowledged);
  }

  public Unvalidated within(NodeLimits higher) {
    return new Unvalidated(higher, exceeded, wantsDigest, wasAccepted, acknowledged);
  }

  public Unvalidated asAcknowledged() {
    return new Unvalidated(limits, exceeded, wantsDigest, wasAccepted, true);
  }

  long leastMemoryBytes() {
    return exceeded.stream()
        .filter(Exceeded::memory)
        .mapToLong(it -> it.limits.memoryBytes() + 1)
        .max()
        .orElse(0);
  }
}
