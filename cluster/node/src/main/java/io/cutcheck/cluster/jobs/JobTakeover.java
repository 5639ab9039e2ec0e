package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.cluster.catalog.Lane;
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
 * Moves a dead node's jobs to other holders of their runs. The stewards do it for every queue whose
 * owner has no session. Any node does it sooner for the urgent jobs of one whose port has closed: a
 * claim guards nothing, so there is no need to wait until the session has timed out. Refusals that
 * outlast a session are the fault of this node's link, and are no longer believed.
 */
public final class JobTakeover {
  private static final Logger LOG = LoggerFactory.getLogger(JobTakeover.class);
  private static final int MOVES_AT_ONCE = 50;

  private static final Duration CREDENCE = Duration.ofSeconds(10);

  /** A node's refusals, none long after the one before. */
  private record Streak(long firstNanos, long lastNanos) {}

  private final Catalog catalog;
  private final Peers peers;
  private final OwnerSelector owners;
  private final MeterRegistry metrics;
  private final Set<String> closed = ConcurrentHashMap.newKeySet();
  private final Map<String, Streak> refusals = new ConcurrentHashMap<>();

  public JobTakeover(Catalog catalog, Peers peers, OwnerSelector owners, MeterRegistry metrics) {
    this.catalog = catalog;
    this.peers = peers;
    this.owners = owners;
    this.metrics = metrics;
  }

  public void start(BackgroundTasks tasks) {
    peers.onRefusal(node -> refused(node, tasks.clock().nanoTime()));
    tasks.repeat("takeover", Duration.ofMillis(200), this::rescueFromClosed);
    tasks.repeat("takeover", Duration.ofMillis(500), this::rescueFromDeparted);
  }

  void refused(String node, long atNanos) {
    Streak old = refusals.get(node);
    boolean goesOn = old != null && atNanos - old.lastNanos() < CREDENCE.toNanos();
    var streak = new Streak(goesOn ? old.firstNanos() : atNanos, atNanos);
    refusals.put(node, streak);
    if (atNanos - streak.firstNanos() < CREDENCE.toNanos()) {
      closed.add(node);
    }
  }

  void rescueFromClosed() throws Unavailable {
    for (String node : closed) {
      var urgent = catalog.queues().of(node).stream().filter(job -> job.lane() != Lane.BACKGROUND);
      move(node, urgent.toList());
      closed.remove(node);
    }
  }

  private void rescueFromDeparted() throws Unavailable {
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
              .map(heir -> record.with(record.claim().movedTo(heir)))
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
