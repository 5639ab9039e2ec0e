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
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes waiting jobs from other nodes' queues when this node has a core to spare. It prefers runs
 * of which the store says that this node reads them cheaply; any other it fetches. A claim guards
 * nothing, so a job that its owner starts in the same moment is at worst done twice.
 */
public final class JobStealer {
  private static final Logger LOG = LoggerFactory.getLogger(JobStealer.class);
  private static final Duration SHORTEST_PAUSE = Duration.ofMillis(200);

  /** So the idle nodes of a cluster of any size make at most 100 reads a second between them. */
  private static final Duration PAUSE_A_NODE = Duration.ofMillis(10);

  private static final int SAMPLED_QUEUES = 16;

  /** Few, so that a slow thief holds up little, and thieves seldom want the same job. */
  private static final int JOBS_A_CORE = 8;

  private static final int CANDIDATES_A_CORE = 3 * JOBS_A_CORE;

  private record Candidate(RunEntry run, CheckEntry check) {
    JobOrigin origin() {
      return check.record().claim().origin();
    }
  }

  private final Catalog catalog;
  private final Peers peers;
  private final BackgroundTasks tasks;
  private final BooleanSupplier idle;
  private final Function<RunEntry, List<String>> nodesFor;
  private final int cores;
  private boolean lookEverywhere = true;

  /**
   * @param idle whether this node has a core to spare, and is fit to use it
   * @param nodesFor as {@link io.cutcheck.cluster.store.RunStore#nodesFor}
   */
  public JobStealer(
      Catalog catalog,
      Peers peers,
      BackgroundTasks tasks,
      BooleanSupplier idle,
      Function<RunEntry, List<String>> nodesFor,
      int cores) {
    this.catalog = catalog;
    this.peers = peers;
    this.tasks = tasks;
    this.idle = idle;
    this.nodesFor = nodesFor;
    this.cores = cores;
  }

  public void start() {
    tasks.repeat("stealing jobs", SHORTEST_PAUSE, this::stealIfIdle);
  }

  private void stealIfIdle() throws Unavailable, InterruptedException {
    if (!peers.isWorker() || !idle.getAsBoolean()) {
      return;
    }
    // A node that has just joined, or has just found work, is likely to find more.
    List<Member> others = lookEverywhere ? peers.all() : peers.sample(SAMPLED_QUEUES);
    Optional<String> victim =
        withLongQueue(others.stream().map(Member::id).filter(node -> !peers.isSelf(node)).toList());
    lookEverywhere = victim.isPresent() && stealFrom(victim.get());
    if (!lookEverywhere) {
      tasks.clock().sleep(PAUSE_A_NODE.multipliedBy(peers.all().size()));
    }
  }

  /** One of those whose queue is at least half as long as the longest. */
  private Optional<String> withLongQueue(List<String> nodes) throws Unavailable {
    List<Integer> lengths = catalog.queues().lengths(nodes);
    int enough = Math.max(2, lengths.stream().max(Integer::compare).orElse(0) / 2);
    int[] candidates =
        IntStream.range(0, nodes.size()).filter(i -> lengths.get(i) >= enough).toArray();
    return candidates.length == 0
        ? Optional.empty()
        : Optional.of(nodes.get(candidates[tasks.random().nextInt(candidates.length)]));
  }

  /** Whether it had jobs that it had not started. Another thief may have got them. */
  private boolean stealFrom(String victim) throws Unavailable {
    var queue = new ArrayList<>(catalog.queues().of(victim));
    Collections.shuffle(queue, tasks.random());
    queue.sort(Comparator.comparing(Queued::origin));
    List<Candidate> waiting =
        waitingAmong(
            queue.stream().limit(CANDIDATES_A_CORE * cores).map(Queued::id).toList(), victim);
    if (waiting.isEmpty()) {
      return false;
    }
    // Somebody waits for an urgent job, so none may queue up again behind another.
    int most = waiting.getFirst().origin() == JobOrigin.BACKGROUND ? JOBS_A_CORE * cores : cores;
    List<RunTransaction> moves =
        waiting.stream().limit(Math.min(queue.size() / 2, most)).map(this::claim).toList();
    if (!moves.isEmpty() && RunTransaction.commitTogether(moves)) {
      LOG.info("took {} waiting jobs from {}", moves.size(), victim);
      peers.find(victim).ifPresent(node -> peers.tell(node, JobCanceller.REVIEW_PATH));
    }
    return true;
  }

  /** The most urgent first, and then those that are cheap to read here. */
  private List<Candidate> waitingAmong(List<CheckId> ids, String owner) throws Unavailable {
    List<RunEntry> runs = catalog.runs().readAll(ids.stream().map(CheckId::run).toList());
    List<Optional<CheckEntry>> checks = catalog.checks().readAll(ids);
    var waiting = new ArrayList<Candidate>();
    for (int i = 0; i < ids.size(); i++) {
      if (runs.get(i).exists()
          && checks.get(i).orElse(null) instanceof CheckEntry check
          && isWaiting(check.record(), owner)) {
        waiting.add(new Candidate(runs.get(i), check));
      }
    }
    waiting.sort(
        Comparator.comparing(Candidate::origin)
            .thenComparing(job -> !nodesFor.apply(job.run()).contains(peers.self().id())));
    return waiting;
  }

  private RunTransaction claim(Candidate job) {
    CheckRecord record = job.check().record();
    return catalog
        .change(job.run())
        .update(job.check(), record.with(record.claim().movedTo(peers.self().id())));
  }

  /** A job that keeps failing waits on purpose. */
  private static boolean isWaiting(CheckRecord check, String owner) {
    return !check.finished()
        && check.claim().owner().equals(owner)
        && check.claim().waits()
        && !RetryPolicy.runsAlone(check.claim());
  }
}
