package io.cutcheck.cluster.queue;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.JobExecutor;
import io.cutcheck.cluster.jobs.JobProgress;
import io.cutcheck.cluster.jobs.RetryPolicy;
import io.cutcheck.cluster.peer.Peers;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/** Lets a client's call wait for a check, and says how far its job has come. */
public record CheckWaits(
    Catalog catalog, Peers peers, QueueRelay queue, JobExecutor own, Clock clock) {

  /** The watch tells of every change, so these reads only guard against its failure. */
  private static final Duration BETWEEN_READS = Duration.ofSeconds(5);

  /** Empty if there is no such check. */
  public record ReadCheck(CheckId id) implements Query<Optional<CheckRow>> {
    @Override
    public Optional<CheckRow> read(Rows rows) {
      return CheckTable.get(rows, id);
    }
  }

  /**
   * The check as soon as it has no job, or as it is when the time is up. Empty once it has gone.
   * The wait outlasts a change of the catalog's leader. The client's call must have passed a
   * barrier.
   */
  public Optional<CheckRow> awaitEnd(CheckId id, Duration limit)
      throws Unavailable, InterruptedException {
    long start = clock.nanoTime();
    var query = new ReadCheck(id);
    var changed = new Semaphore(0);

    try (Catalog.Watch _ = catalog.watch(CheckTable.key(id), changed::release)) {
      Optional<CheckRow> check = catalog.readRecent(query);
      while (check.filter(CheckRow::hasJob).isPresent() && !clock.hasElapsed(limit, start)) {
        Duration slice =
            Collections.min(List.of(limit.minus(clock.since(start)), peers.pace(BETWEEN_READS)));
        clock.await(slice, changed::tryAcquire);
        changed.drainPermits();
        try {
          check = clock.hasElapsed(limit, start) ? catalog.read(query) : catalog.readRecent(query);
        } catch (Unavailable election) {
          if (clock.hasElapsed(limit, start) || Thread.currentThread().isInterrupted()) {
            throw election;
          }
        }
      }
      return check;
    }
  }

  /** What the check's running verdicts show. */
  public JobProgress progress(CheckRow check) {
    if (!check.hasJob()) {
      return JobProgress.QUEUED;
    }
    JobClaim claim = check.claim();
    JobProgress progress =
        own.progress(check.id())
            .or(() -> queue.view(check.id()).map(QueueView::progress))
            .orElse(JobProgress.QUEUED);
    boolean idle = progress.question() < 0 && claim.isSetAside();
    return idle ? new JobProgress(-1, RetryPolicy.describe(claim)) : progress;
  }
}
