package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.ClusterClock;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes runs, rejected uploads and tombstones once they are older than the retention time, by the
 * {@link ClusterClock}.
 */
public final class RetentionPolicy {
  private static final Logger LOG = LoggerFactory.getLogger(RetentionPolicy.class);

  private final Catalog catalog;
  private final ClusterTerms terms;
  private final Duration tick;
  private long batchesSweptAt;
  private long tombstonesSweptAt;

  public RetentionPolicy(Catalog catalog, ClusterTerms terms) {
    this.catalog = catalog;
    this.terms = terms;
    this.tick = tickFor(terms.ownRetention());
  }

  private static Duration tickFor(Duration keep) {
    return Duration.ofMillis(Math.clamp(keep.toMillis() / 10, 100, 60_000));
  }

  /**
   * Advances the cluster's clock, and expires what belongs to no run, while this node is a
   * coordinator.
   */
  public void startClock(Peers peers, BackgroundTasks tasks) {
    tasks.repeat(
        "clock",
        Duration.ofSeconds(1),
        () -> {
          if (peers.isCoordinator()) {
            advance();
          }
        });
  }

  private void advance() throws IOException {
    catalog.clock().advance(tick);
    long now = catalog.clock().now();
    boolean hasTicked = now != tombstonesSweptAt;
    if (hasTicked) {
      tombstonesSweptAt = now;
      catalog.tombstones().expireSome(cutoff(now, 1));
      // Files of a late upload may be set aside for the retention time, and then some.
      catalog.marks().expireSome(now, cutoff(now, 2));
      catalog.runs().clearDoomed();
      catalog.missing().expire(cutoff(now, 1));
    }
    if (now - batchesSweptAt >= 10 * tick.toMillis()) {
      batchesSweptAt = now;
      for (String batch : catalog.batches().names()) {
        catalog.batches().expire(batch, cutoff(now, 1));
      }
      catalog.bindings().expire(cutoff(now, 1));
    }
    if (hasTicked) {
      catalog.notes().awaitDeletions(); // Those whose calls have failed.
    }
  }

  /** Whether the run has been kept for long enough, and is not pinned. */
  public boolean isDue(RunRecord run, long now) {
    return !run.annotations().pinned() && isOver(run.clock(), now);
  }

  /**
   * The same for a record whose clock can't be compared with this catalog's. The time of day says
   * that, which will do since nothing is removed by it.
   */
  boolean mayHaveExpired(RunRecord run) {
    try {
      Instant due = Instant.parse(run.uploaded()).plus(terms.retention());
      return !run.annotations().pinned() && due.isBefore(catalog.clock().timeOfDay());
    } catch (DateTimeException e) {
      return false;
    }
  }

  /** Whether the retention time has passed since that reading of the cluster's clock. */
  public boolean isOver(long since, long now) {
    return since < cutoff(now, 1);
  }

  /**
   * Deletes the run if its time is up, and the catalog has lost no pin or acknowledgement of it.
   * One with an unfinished check gets as long again.
   */
  public boolean expire(RunEntry run, long now, StoredKnowledge.Source store) throws IOException {
    long clock = run.record().clock();
    if (!isDue(run.record(), now)) {
      return false;
    }
    terms.refresh(); // This node may have been paused while a longer time was promised.
    if (!isDue(run.record(), now)
        || clock >= cutoff(now, 2)
            && catalog.checks().of(run.name()).stream().anyMatch(c -> !c.record().finished())) {
      return false;
    }
    // The caller may have read its clock in a catalog that has been replaced since.
    if (store.knowledgeOf(run).mayExceedCatalog() || !isDue(run.record(), catalog.clock().now())) {
      return false;
    }
    boolean deleted = catalog.runs().expire(run);
    if (deleted) {
      LOG.info("{} has expired", run.name());
    }
    return deleted;
  }

  /** By when the runs of that time have expired, unless they were pinned or renewed. */
  long allGoneBy(long clock) {
    return clock - cutoff(0, 2);
  }

  /** A record's clock may have been a tick behind when it was written. */
  private long cutoff(long now, int periods) {
    Duration keep = terms.retention();
    return now - periods * keep.toMillis() - tickFor(keep).toMillis();
  }
}
