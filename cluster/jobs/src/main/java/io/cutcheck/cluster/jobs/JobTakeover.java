package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.check.ChangeClaims;
import io.cutcheck.cluster.catalog.check.ChangeClaims.Change;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckTable.Job;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Peers;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves jobs away from a node that is still a member, and can't do them: first checks to those that
 * can finish them soonest, and the rest to those that have their runs. The catalog's leader deals
 * out only the jobs of a node whose session has ended.
 *
 * <p>Any node does it for uploads and ad-hoc queries, when the owner refuses a connection or does
 * not answer a knock. That is safe because a job may run twice, and an owner that was only slow
 * finishes what it has begun. Refusals that go on for longer than a session lasts are blamed on
 * this node's own link, and ignored.
 */
public final class JobTakeover {
  private static final Logger LOG = LoggerFactory.getLogger(JobTakeover.class);
  static final List<JobOrigin> URGENT = List.of(JobOrigin.AD_HOC, JobOrigin.UPLOAD);
  private static final int MOVES_AT_ONCE = 50;

  private static final Duration TIME_TO_START = Duration.ofSeconds(5);
  private static final Duration BETWEEN_TAKEOVERS = Duration.ofMillis(200);
  private static final Duration PASS_ON_EVERY = Duration.ofMillis(500);

  private static final Duration BELIEVE_REFUSALS_FOR = Duration.ofSeconds(10);

  /** A node's refusals, none long after the one before. */
  private record RefusalStreak(long firstNanos, long lastNanos) {}

  private final Catalog catalog;
  private final Peers peers;
  private final OwnerSelector owners;
  private final MeterRegistry metrics;
  private final Semaphore noticed = new Semaphore(0);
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
    tasks.repeat(
        "takeover",
        Duration.ZERO,
        () -> {
          if (closed.isEmpty()) {
            noticed.acquire();
          }
          noticed.drainPermits();
          moveFromUnreachable();
          tasks.clock().sleep(BETWEEN_TAKEOVERS);
        });
  }

  void refused(String node, long atNanos) {
    RefusalStreak old = refusals.get(node);
    boolean goesOn = old != null && atNanos - old.lastNanos() < BELIEVE_REFUSALS_FOR.toNanos();
    var streak = new RefusalStreak(goesOn ? old.firstNanos() : atNanos, atNanos);
    refusals.put(node, streak);
    if (atNanos - streak.firstNanos() < BELIEVE_REFUSALS_FOR.toNanos()) {
      closed.add(node);
      noticed.release();
    }
  }

  void moveFromUnreachable() throws Unavailable, InterruptedException {
    for (String node : closed) {
      move(node, jobsOf(node, URGENT), false);
      closed.remove(node);
    }
  }

  /** Moves this node's own urgent jobs, but for those that it is doing. */
  public void giveAwayWaitingJobs(Predicate<CheckId> isUnderWay)
      throws Unavailable, InterruptedException {
    String self = peers.self().id();
    move(self, jobsOf(self, URGENT).stream().filter(isUnderWay.negate()).toList(), false);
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
              List<CheckId> jobs = jobsOf(self, List.of(JobOrigin.values()));
              move(self, jobs.stream().limit(MOVES_AT_ONCE).toList(), true);
            } catch (Unavailable e) {
              LOG.debug("can't pass on this node's jobs: {}", e.getMessage());
            }
            tasks.clock().sleep(peers.pace(PASS_ON_EVERY));
          }
        });
  }

  private List<CheckId> jobsOf(String node, List<JobOrigin> origins) throws Unavailable {
    return catalog.readRecent(new QueueQueries.Arrivals(node, origins, Map.of())).stream()
        .map(Job::check)
        .toList();
  }

  /** Counts the job for the node that it chooses. */
  private Optional<String> leastBusy(List<String> nodes, Map<String, Long> queueLengths)
      throws Unavailable {
    List<String> unknown = nodes.stream().filter(node -> !queueLengths.containsKey(node)).toList();
    if (!unknown.isEmpty()) {
      Iterator<Long> lengths = catalog.readRecent(new QueueQueries.Lengths(unknown)).iterator();
      unknown.forEach(node -> queueLengths.put(node, lengths.next()));
    }
    Optional<String> best =
        nodes.stream()
            .min(
                Comparator.<String, Boolean>comparing(node -> !peers.trusts(node))
                    .thenComparing(queueLengths::get));
    best.ifPresent(node -> queueLengths.merge(node, 1L, Long::sum));
    return best;
  }

  private void move(String node, List<CheckId> jobs, boolean onlyToBidders)
      throws Unavailable, InterruptedException {
    for (List<CheckId> ids : jobs.stream().gather(Gatherers.windowFixed(MOVES_AT_ONCE)).toList()) {
      List<Change> changes = successors(node, ids, onlyToBidders);
      int moved = changes.isEmpty() ? 0 : catalog.execute(new ChangeClaims(changes)).size();
      if (moved > 0) {
        LOG.info("moved {} jobs away from {}", moved, node);
        Counter.builder("cutcheck.takeovers")
            .description("checks that were taken from nodes that have gone")
            .register(metrics)
            .increment(moved);
      }
    }
  }

  private List<Change> successors(String node, List<CheckId> ids, boolean onlyToBidders)
      throws Unavailable, InterruptedException {
    var changes = new ArrayList<Change>();
    var queueLengths = new HashMap<String, Long>();
    SuccessorBids bids = null;
    for (JobRecord job : catalog.readRecent(new JobRecord.Read(ids))) {
      if (job.isJobOf(node)) {
        Optional<String> successor = Optional.empty();
        if (onlyToBidders || job.claim().origin() == JobOrigin.UPLOAD) {
          bids = bids == null ? SuccessorBids.collect(peers, node) : bids;
          successor = bids.take();
        }
        if (successor.isEmpty() && !onlyToBidders) {
          successor = leastBusy(owners.others(job.logs(), node), queueLengths);
        }
        successor.ifPresent(next -> changes.add(job.changeTo(job.claim().movedTo(next))));
      }
    }
    return changes;
  }
}
