package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.cluster.catalog.JobOrigin;
import io.cutcheck.cluster.catalog.QueueTable.Queued;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunTransaction;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Peers;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a dead node's jobs to other nodes that can read their runs. The coordinators do it for
 * every queue whose owner has no ZooKeeper session.
 *
 * <p>Any node does it sooner, for uploads and ad-hoc queries, when the owner refuses a connection.
 * That is safe because a job may run twice. Refusals that go on for longer than a session lasts are
 * blamed on this node's own link, and ignored.
 */
public final class JobTakeover {
  private static final Logger LOG = LoggerFactory.getLogger(JobTakeover.class);
  private static final int MOVES_AT_ONCE = 50;

  private static final Duration BELIEVE_REFUSALS_FOR = Duration.ofSeconds(10);

  /** A node's refusals, none long after the one before. */
  private record RefusalStreak(long firstNanos, long lastNanos) {}

  private final Catalog catalog;
  private final Peers peers;
  private final OwnerSelector owners;
  private final MeterRegistry metrics;
  private final Set<String> closed = ConcurrentHashMap.newKeySet();
  private final Map<String, RefusalStreak> refusals = new ConcurrentHashMap<>();

  public JobTakeover(Catalog catalog, Peers peers, OwnerSelector owners, MeterRegistry metrics) {
    this.catalog = catalog;
    this.peers = peers;
    this.owners = owners;
    this.metrics = metrics;
  }

  public void start(BackgroundTasks tasks) {
    peers.onRefusal(node -> refused(node, tasks.clock().nanoTime()));
    tasks.repeat("takeover", Duration.ofMillis(200), this::moveFromUnreachable);
    tasks.repeat("takeover", Duration.ofMillis(500), this::moveFromDeparted);
  }

  void refused(String node, long atNanos) {
    RefusalStreak old = refusals.get(node);
    boolean goesOn = old != null && atNanos - old.lastNanos() < BELIEVE_REFUSALS_FOR.toNanos();
    var streak = new RefusalStreak(goesOn ? old.firstNanos() : atNanos, atNanos);
    refusals.put(node, streak);
    if (atNanos - streak.firstNanos() < BELIEVE_REFUSALS_FOR.toNanos()) {
      closed.add(node);
    }
  }

  void moveFromUnreachable() throws Unavailable {
    for (String node : closed) {
      var urgent =
          catalog.queues().of(node).stream().filter(job -> job.origin() != JobOrigin.BACKGROUND);
      move(node, urgent.toList());
      closed.remove(node);
    }
  }

  private void moveFromDeparted() throws Unavailable {
    if (peers.isCoordinator()) {
      for (String node : catalog.queues().owners()) {
        if (peers.find(node).isEmpty()) {
          List<Queued> jobs = catalog.queues().of(node);
          move(node, jobs);
          if (jobs.isEmpty()) {
            catalog.queues().removeIfEmpty(node);
          }
        }
      }
    }
  }

  private void move(String node, List<Queued> jobs) throws Unavailable {
    for (List<CheckId> ids :
        jobs.stream().map(Queued::id).gather(Gatherers.windowFixed(MOVES_AT_ONCE)).toList()) {
      List<RunEntry> runs = catalog.runs().readAll(ids.stream().map(CheckId::run).toList());
      List<Optional<CheckEntry>> checks = catalog.checks().readAll(ids);
      var changes = new ArrayList<RunTransaction>();
      for (int i = 0; i < ids.size(); i++) {
        RunEntry run = runs.get(i);
        CheckEntry check = checks.get(i).orElse(null);
        CheckRecord record = check == null ? null : check.record();
        if (run.exists() && record != null && !record.finished()) {
          owners
              .other(run, node)
              .filter(_ -> record.claim().owner().equals(node))
              .map(successor -> record.with(record.claim().movedTo(successor)))
              .ifPresent(moved -> changes.add(catalog.change(run).update(check, moved)));
        }
      }
      if (!changes.isEmpty() && RunTransaction.commitTogether(changes)) {
        LOG.info("moved {} jobs away from {}", changes.size(), node);
        metrics.counter("cutcheck.takeovers").increment(changes.size());
      }
    }
  }
}
