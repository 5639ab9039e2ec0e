package io.cutcheck.cluster.queue;

import io.cutcheck.cluster.jobs.HeldJob;
import java.util.List;
import java.util.Objects;

/**
 * The one call of a node or a worker to the queue. It states all that the caller holds, and never a
 * change, so it may be lost or repeated, and a new leader learns all leases by listening.
 *
 * @param process tells apart the processes that have had this name
 * @param number rises with each call. A later one has an earlier one answered at once
 * @param settled the caller has taken in the answers to all calls up to this one, or never will
 * @param smallJobMillis what a small run has lately taken there, which decides how many it is given
 * @param waitMillis for how long the answer may wait for news. The next call follows it at once
 */
public record WorkCall(
    String worker,
    long process,
    long number,
    long settled,
    Capacity capacity,
    List<HeldJob> held,
    SearchNeeds searches,
    long smallJobMillis,
    long waitMillis) {
  public WorkCall {
    Objects.requireNonNull(worker);
    Objects.requireNonNull(searches);
    Objects.requireNonNull(capacity.kind());
    for (HeldJob job : held) {
      Objects.requireNonNull(job.phase());
      Objects.requireNonNull(job.check().name());
    }
  }

  /** No other call has the same. */
  String id() {
    return worker + "/" + process + "/" + number;
  }
}
