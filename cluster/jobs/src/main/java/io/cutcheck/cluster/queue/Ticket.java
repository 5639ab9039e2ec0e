package io.cutcheck.cluster.queue;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.jobs.JobRecord;
import io.cutcheck.cluster.scheduling.Scheduler;
import java.util.Comparator;
import java.util.List;

/**
 * What the leases need to know of a job. Tickets sort by age.
 *
 * @param slots at least how much of a core's room it takes, from 1 for a small run to {@link
 *     #A_CORE}
 * @param memoryBytes the least that a machine must allow its run
 * @param replicas the nodes that have its logs, the uploader first
 */
record Ticket(
    CheckId check,
    JobClaim claim,
    int slots,
    long traceBytes,
    long memoryBytes,
    List<String> replicas)
    implements Comparable<Ticket> {
  static final int A_CORE = 32;

  private static final Comparator<Ticket> BY_AGE =
      Comparator.comparingLong((Ticket it) -> it.claim.since())
          .thenComparingLong(it -> it.check.runId())
          .thenComparing(it -> it.check.name());

  /**
   * @param cost that of its run, in the scheduler's unit
   */
  static Ticket of(JobRecord job, long cost) {
    return new Ticket(
        job.id(),
        job.claim(),
        Scheduler.isSmall(cost) ? (int) Math.max(1, cost) : A_CORE,
        job.run().facts().memoryBytes(),
        job.run().facts().leastMemoryBytes(),
        job.logs() == null ? List.of() : job.logs().replicas());
  }

  JobOrigin origin() {
    return claim.origin();
  }

  Key key() {
    return new CheckTable.Job(check, claim).key();
  }

  @Override
  public int compareTo(Ticket other) {
    return BY_AGE.compare(this, other);
  }
}
