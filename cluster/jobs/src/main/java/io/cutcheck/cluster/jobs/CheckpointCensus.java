package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.time.Duration;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * Finds the checkpoints that earlier versions wrote and did not list, so that they count against
 * the space too. A coordinator looks whenever the members have changed, as in an upgrade.
 */
public final class CheckpointCensus {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(20);
  private static final Duration RETRY_AFTER = Duration.ofMinutes(5);
  private static final Duration PAUSE_A_RUN = Duration.ofMillis(5);
  private static final int RUNS_AT_ONCE = 100;

  private final Catalog catalog;
  private final Peers peers;
  private final CheckpointStore checkpoints;
  private final Clock clock;

  private List<Member> countedAmong = List.of();
  private long countedAtNanos;
  private boolean complete;

  public CheckpointCensus(Catalog catalog, Peers peers, CheckpointStore checkpoints, Clock clock) {
    this.catalog = catalog;
    this.peers = peers;
    this.checkpoints = checkpoints;
    this.clock = clock;
  }

  public void start(BackgroundTasks tasks) {
    tasks.repeat("counting old checkpoints", LOOK_EVERY, this::countIfDue);
  }

  private void countIfDue() throws Unavailable, InterruptedException {
    List<Member> members = peers.all();
    if (!peers.isCoordinator()
        || members.equals(countedAmong)
            && (complete || !clock.hasElapsed(RETRY_AFTER, countedAtNanos))) {
      return;
    }
    boolean all = true;
    for (List<String> some :
        catalog.runs().names().stream().gather(Gatherers.windowFixed(RUNS_AT_ONCE)).toList()) {
      for (var scan = catalog.runs().scan(some); scan.next() instanceof RunEntry run; ) {
        // A checkpoint comes with the check that saved it.
        all &= run.checks() < 2 || checkpoints.countUnlisted(run.name());
      }
      clock.sleep(PAUSE_A_RUN.multipliedBy(some.size()));
    }
    countedAmong = members;
    countedAtNanos = clock.nanoTime();
    complete = all;
  }
}
