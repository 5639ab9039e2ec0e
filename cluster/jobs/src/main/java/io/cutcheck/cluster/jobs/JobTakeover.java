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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a dead node's jobs to other nodes: first checks to those that can finish them soonest, and
 * the rest to those that have their runs. The coordinators do it for every queue whose owner has no
 * ZooKeeper session.
 *
 * <p>Any node does it sooner, for uploads and ad-hoc queries, when the owner refuses a connection
 * or does not answer a knock. That is safe because a job may run twice, and an owner that was only
 * slow finishes what it has begun. Refusals that go on for longer than a session lasts are blamed
 * on this node's own link, and ignored.
 */
public final class JobTakeover {
  private static final Logger LOG = LoggerFactory.getLogger(JobTakeover.class);
  private static final int MOVES_AT_ONCE = 50;

  private static final Duration TIME_TO_START = Duration.ofSeconds(5);
  private static final Duration PASS_ON_EVERY = Duration.ofMillis(500);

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
    peers.onSilence(node -> refused(node, tasks.clock().nanoTime()));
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

  void moveFromUnreachable() throws Unavailable, InterruptedException {
    for (String node : closed) {
      move(node, urgentJobsOf(node), false);
      closed.remove(node);
    }
  }

  /** Moves this node's own urgent jobs, but for those that it is doing. */
  public void giveAwayWaitingJobs(Predicate<CheckId> isUnderWay)
      throws Unavailable, InterruptedException {
    String self = peers.self().id();
    move(
        self,
        urgentJobsOf(self).stream().filter(job -> !isUnderWay.test(job.id())).toList(),
        false);
  }

  /**
   * A node is a member, and is given jobs, before it can start any, and it may never get that far.
   * Until it does, it passes them on, and only to nodes that say that they take work.
   */
  public void passOnJobsUntil(BooleanSupplier canStartThem, BackgroundTasks tasks) {
    tasks.once(
        "passing on jobs",
        () -> {
          tasks.clock().sleep(TIME_TO_START);
          while (!canStartThem.getAsBoolean()) {
            try {
              String self = peers.self().id();
              move(self, catalog.queues().of(self).stream().limit(MOVES_AT_ONCE).toList(), true);
            } catch (Unavailable e) {
              LOG.debug("can't pass on this node's jobs: {}", e.getMessage());
            }
            tasks.clock().sleep(PASS_ON_EVERY);
          }
        });
  }

  private List<Queued> urgentJobsOf(String node) throws Unavailable {
    return catalog.queues().of(node).stream()
        .filter(job -> job.origin() != JobOrigin.BACKGROUND)
        .toList();
  }

  /** Counts the job for the node that it chooses. */
  private Optional<String> leastBusy(List<String> nodes, Map<String, Integer> queueLengths)
      throws Unavailable {
    for (String node : nodes) {
      if (!queueLengths.containsKey(node)) {
        queueLengths.put(node, catalog.queues().length(node));
      }
    }
    Optional<String> best =
        nodes.stream()
            .min(
                Comparator.<String, Boolean>comparing(node -> !peers.trusts(node))
                    .thenComparing(queueLengths::get));
    best.ifPresent(node -> queueLengths.merge(node, 1, Integer::sum));
    return best;
  }

  private void moveFromDeparted() throws Unavailable, InterruptedException {
    if (peers.isCoordinator()) {
      for (String node : catalog.queues().owners()) {
        if (peers.find(node).isEmpty()) {
          List<Queued> jobs = catalog.queues().of(node);
          move(node, jobs, false);
          if (jobs.isEmpty()) {
            catalog.queues().removeIfEmpty(node);
          }
        }
      }
    }
  }

  private void move(String node, List<Queued> jobs, boolean onlyToBidders)
      throws Unavailable, InterruptedException {
    for (List<CheckId> ids :
        jobs.stream().map(Queued::id).gather(Gatherers.windowFixed(MOVES_AT_ONCE)).toList()) {
      List<RunEntry> runs = catalog.runs().readAll(ids.stream().map(CheckId::run).toList());
      List<Optional<CheckEntry>> checks = catalog.checks().readAll(ids);
      var changes = new ArrayList<RunTransaction>();
      SuccessorBids bids = null;
      var queueLengths = new HashMap<String, Integer>();
      for (int i = 0; i < ids.size(); i++) {
        RunEntry run = runs.get(i);
        CheckEntry check = checks.get(i).orElse(null);
        CheckRecord record = check == null ? null : check.record();
        if (run.exists()
            && record != null
            && !record.finished()
            && record.claim().owner().equals(node)) {
          Optional<String> bidder = Optional.empty();
          if (onlyToBidders || record.claim().origin() == JobOrigin.UPLOAD) {
            bids = bids == null ? SuccessorBids.collect(peers, node) : bids;
            bidder = bids.take();
          }
          (onlyToBidders || bidder.isPresent()
                  ? bidder
                  : leastBusy(owners.others(run, node), queueLengths))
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
