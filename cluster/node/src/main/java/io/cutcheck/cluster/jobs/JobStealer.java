package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckRecord;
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
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes waiting jobs from other nodes' queues when this node has a core to spare. That pays only if
 * every node can read every run. A claim guards nothing, so a job that its owner starts in the same
 * moment is at worst done twice.
 */
public final class JobStealer {
  private static final Logger LOG = LoggerFactory.getLogger(JobStealer.class);
  private static final Duration SHORTEST_PAUSE = Duration.ofMillis(200);

  /** So the idle nodes of a cluster of any size make at most 100 reads a second between them. */
  private static final Duration PAUSE_A_NODE = Duration.ofMillis(10);

  private static final int SAMPLED_QUEUES = 16;

  /** Few, so that a slow thief holds up little, and thieves seldom want the same job. */
  private static final int JOBS_A_CORE = 8;

  private final Catalog catalog;
  private final Peers peers;
  private final BackgroundTasks tasks;
  private final IntSupplier ownJobs;
  private final int cores;
  private boolean lookEverywhere = true;

  /** {@code ownJobs} counts this node's jobs, waiting or running. */
  public JobStealer(
      Catalog catalog, Peers peers, BackgroundTasks tasks, IntSupplier ownJobs, int cores) {
    this.catalog = catalog;
    this.peers = peers;
    this.tasks = tasks;
    this.ownJobs = ownJobs;
    this.cores = cores;
  }

  public void start() {
    tasks.repeat("stealing jobs", SHORTEST_PAUSE, this::stealIfIdle);
  }

  private void stealIfIdle() throws Unavailable, InterruptedException {
    if (!peers.isWorker() || ownJobs.getAsInt() >= cores) {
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
    List<CheckId> ids =
        queue.stream()
            .limit(Math.min(queue.size() / 2, JOBS_A_CORE * cores))
            .map(Queued::id)
            .toList();
    List<RunEntry> runs = catalog.runs().readAll(ids.stream().map(CheckId::run).toList());
    List<Optional<CheckEntry>> checks = catalog.checks().readAll(ids);
    var moves = new ArrayList<RunTransaction>();
    for (int i = 0; i < ids.size(); i++) {
      if (runs.get(i).exists()
          && checks.get(i).orElse(null) instanceof CheckEntry check
          && isWaiting(check.record(), victim)) {
        moves.add(
            catalog
                .change(runs.get(i))
                .update(
                    check, check.record().with(check.record().claim().movedTo(peers.self().id()))));
      }
    }
    if (!moves.isEmpty() && RunTransaction.commitTogether(moves)) {
      LOG.info("took {} waiting jobs from {}", moves.size(), victim);
    }
    return !moves.isEmpty();
  }

  /** An owner counts an attempt as it starts a job. */
  private static boolean isWaiting(CheckRecord check, String owner) {
    return !check.finished()
        && check.claim().owner().equals(owner)
        && check.claim().attempts() == 0;
  }
}
