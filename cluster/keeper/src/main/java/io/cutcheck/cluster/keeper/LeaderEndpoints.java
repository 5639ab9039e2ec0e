package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.keeper.client.SharedBucket;
import io.cutcheck.cluster.keeper.election.Follower;
import io.cutcheck.cluster.keeper.election.KeeperElection;
import io.cutcheck.cluster.keeper.head.HistoryRollback;
import io.cutcheck.cluster.keeper.leader.Leader;
import io.cutcheck.cluster.keeper.rows.CatalogReplica;
import io.cutcheck.cluster.keeper.rows.CatalogView;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.keeper.rpc.LogCalls;
import io.cutcheck.cluster.keeper.rpc.RequestBatcher;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The calls that only the leader answers, and those that it makes to other keepers. */
final class LeaderEndpoints {
  private static final Duration WAIT_FOR_START = Duration.ofSeconds(1);
  private static final Duration FOLLOWERS_WAIT = Duration.ofSeconds(1);

  /** Meanwhile the next barrier's callers gather, at each keeper. */
  private static final Duration GATHERING = Duration.ofMillis(25);

  private final LogContext context;
  private final KeeperElection election;
  private final SharedBucket shared;
  private final RequestBatcher.Shared<Leader> proof;

  LeaderEndpoints(LogContext context, KeeperElection election, SharedBucket shared) {
    this.context = context;
    this.election = election;
    this.shared = shared;
    proof = RequestBatcher.shared(context.tasks(), LogCall.HANDLERS_PATIENCE, this::prove);
  }

  void addTo(LogCalls calls) {
    long process = context.tasks().random().nextLong();
    calls.serve(LogCall.PROPOSE, this::propose);
    calls.serve(LogCall.BARRIER, this::barrier);
    calls.serve(LogCall.FOLLOW, this::feed);
    calls.serve(LogCall.REBUILD, this::rebuild);
    calls.serve(LogCall.INIT, this::init);
    calls.serve(LogCall.CONFIRM, this::confirm);
    calls.serve(LogCall.PACE, _ -> election.pace());
    calls.serve(LogCall.VOUCH, asked -> shared.finds(LogBlock.decode(asked.encoded().getFirst())));
    calls.serve(
        LogCall.LOOK, asked -> shared.looksFor(LogBlock.decode(asked.encoded().getFirst())));
    calls.serve(
        LogCall.CLOCK,
        _ ->
            new LogCall.ClockReading(
                process,
                context.clock().nanoTime(),
                election.role() instanceof Follower follower && follower.isCutOff(),
                election.role().obstacle() == null));
  }

  private Leader serving() throws NotServing, InterruptedException {
    if (election.awaitServing(WAIT_FOR_START) instanceof Leader leader) {
      return leader;
    }
    throw noLeader();
  }

  private NotServing noLeader() {
    return NotServing.forNow(context.self() + " does not lead the catalog");
  }

  private LogCall.Results propose(LogCall.Commands commands)
      throws IOException, InterruptedException {
    return new LogCall.Results(
        serving().inbox().commands().callAll(commands.proposals(), LogCall.HANDLERS_PATIENCE));
  }

  private Leader prove() throws IOException, InterruptedException {
    Leader leader = serving();
    if (context.peers().isLarge()) {
      context.clock().sleep(GATHERING);
    }
    leader.session().prove();
    return leader;
  }

  /**
   * This keeper has led since the call came, so whatever was confirmed before is in its rows. If
   * the caller has heard of more, the history has gone back.
   */
  private LogCall.Result barrier(LogCall.Caller caller) throws IOException, InterruptedException {
    Leader leader = proof.call();
    return read(
        leader,
        view -> {
          HistoryRollback.shownBy(caller, view).ifPresent(leader.inbox()::report);
          if (leader.obstacle() instanceof NotServing why) {
            throw why;
          }
          return new LogCall.Result(view.logPosition(), null);
        });
  }

  private <T> T read(Leader leader, CatalogReplica.Reading<T> reading)
      throws IOException, InterruptedException {
    return leader.isBlank() ? reading.of(CatalogView.BLANK) : context.replica().read(reading);
  }

  private LogCall.Feed feed(LogCall.Following follower) throws IOException, InterruptedException {
    Leader leader = serving();
    if (!read(leader, view -> view.accountsFor(follower.caller().heard()))) {
      barrier(follower.caller());
    }
    Duration wait = follower.waits() ? FOLLOWERS_WAIT : Duration.ZERO;
    List<LogBlock> blocks = context.replica().recent().after(follower.last(), wait);
    return new LogCall.Feed(LogCall.Blocks.of(blocks), leader.leadership());
  }

  private LogCall.Repaired rebuild(LogCall.Repair repair) throws IOException, InterruptedException {
    if (election.role() instanceof Leader leader) {
      return leader.inbox().rebuilds().call(repair, LogCall.REBUILD.silence());
    }
    throw noLeader();
  }

  private boolean init(LogCall.Init init) throws IOException, InterruptedException {
    if (election.role() instanceof Leader leader) {
      return leader.init(init);
    }
    throw noLeader();
  }

  /** ZooKeeper has chosen the block, so anybody may put it into the archive. */
  private boolean confirm(LogCall.Blocks chosen) throws IOException, InterruptedException {
    LogBlock block = LogBlock.decode(chosen.encoded().getFirst());
    try {
      context.archive().confirm(block);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
