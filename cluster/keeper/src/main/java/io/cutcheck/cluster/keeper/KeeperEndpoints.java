package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.archive.LogPosition;
import io.cutcheck.cluster.keeper.election.KeeperElection;
import io.cutcheck.cluster.keeper.leader.KeeperRole;
import io.cutcheck.cluster.keeper.leader.Leader;
import io.cutcheck.cluster.keeper.rebuild.BackupFile;
import io.cutcheck.cluster.keeper.rows.CatalogReplica;
import io.cutcheck.cluster.keeper.rows.CatalogView;
import io.cutcheck.cluster.keeper.rows.RecentBlocks;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.keeper.rpc.LogCalls;
import io.cutcheck.cluster.keeper.rpc.RequestBatcher;
import io.cutcheck.cluster.keeper.rpc.RequestQueue;
import io.cutcheck.cluster.keeper.rpc.Upstream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * The calls that any keeper answers for nodes. Each shows the newest position that its node has
 * heard, and gets no answer from rows that lack it.
 */
final class KeeperEndpoints {
  private static final Duration WAIT_FOR_LEADER = Duration.ofSeconds(1);
  private static final Duration USUAL_LAG = Duration.ofMillis(250);
  private static final Duration LONGEST_LAG = Duration.ofSeconds(2);
  private static final Duration LONGEST_POLL = Duration.ofSeconds(10);

  private final LogContext context;
  private final KeeperElection election;
  private final RecentBlocks recent;
  private final RequestQueue<LogCall.Proposal, LogCall.Result> forwarded;
  private final RequestBatcher.Shared<LogPosition> sharedBarrier;
  private final Map<String, Semaphore> polls = new ConcurrentHashMap<>();

  KeeperEndpoints(LogContext context, KeeperElection election) {
    this.context = context;
    this.election = election;
    recent = context.replica().recent();
    forwarded = RequestBatcher.ofCommands(context.tasks(), this::propose);
    sharedBarrier =
        RequestBatcher.shared(
            context.tasks(), LogCall.HANDLERS_PATIENCE, () -> barrier(context.keeper()));
  }

  void addTo(LogCalls calls) {
    calls.serve(LogCall.EXECUTE, this::execute);
    calls.serve(LogCall.READ, this::read);
    calls.serve(LogCall.WATCH, this::watch);
    calls.serve(LogCall.NEWEST, this::newest);
    calls.serve(LogCall.IS_SILENT, this::isSilent);
    calls.serve(LogCall.BACKUP, this::backUp);
    calls.serve(LogCall.ASK_REBUILD, repair -> leader().call(LogCall.REBUILD, repair));
    calls.serve(LogCall.ASK_INIT, init -> leader().call(LogCall.INIT, init));
  }

  /** Returns once the rows have all that was confirmed before. Null if the cluster is blank. */
  LogPosition barrier() throws IOException, InterruptedException {
    return election.role() instanceof Leader ? barrier(context.keeper()) : sharedBarrier.call();
  }

  private LogPosition barrier(LogCall.Caller caller) throws IOException, InterruptedException {
    Upstream leader = election.awaitServing(WAIT_FOR_LEADER).leader();
    LogPosition confirmed = leader.call(LogCall.BARRIER, caller).at();
    if (confirmed != null && !recent.await(confirmed, LONGEST_LAG)) {
      throw NotServing.forNow("the keeper " + context.self() + " lags behind the leader");
    }
    return confirmed;
  }

  /** Only the leader can tell a keeper that lags from a history that has gone back. */
  private KeeperRole admit(LogCall.Caller caller) throws IOException, InterruptedException {
    KeeperRole role = election.awaitServing(WAIT_FOR_LEADER);
    if (recent.last().orElse(null) instanceof LogBlock last && last.level() > caller.level()) {
      throw NotServing.tooOld(last.level(), caller.level());
    }
    LogPosition heard = caller.heard();
    if (!has(caller) && !(heard != null && recent.await(heard, USUAL_LAG) && has(caller))) {
      barrier(caller);
    }
    return role;
  }

  private boolean has(LogCall.Caller caller) throws IOException, InterruptedException {
    LogPosition heard = caller.heard();
    if (heard == null) {
      return true;
    }
    if (!(recent.newest() instanceof LogPosition own)) {
      return false;
    }
    boolean sameTerm = own.open() == heard.open() && own.position() >= heard.position();
    return sameTerm || context.replica().read(view -> view.accountsFor(heard));
  }

  private LogCall.Results execute(LogCall.Commands commands)
      throws IOException, InterruptedException {
    return new LogCall.Results(
        admit(commands.caller()) instanceof Leader
            ? propose(commands.proposals())
            : forwarded.callAll(commands.proposals(), LogCall.HANDLERS_PATIENCE));
  }

  private List<LogCall.Result> propose(List<LogCall.Proposal> proposals)
      throws IOException, InterruptedException {
    Upstream leader = election.awaitServing(WAIT_FOR_LEADER).leader();
    return leader.call(LogCall.PROPOSE, new LogCall.Commands(context.keeper(), proposals)).all();
  }

  private LogCall.Result read(LogCall.Read read) throws IOException, InterruptedException {
    admit(read.caller());
    LogPosition at = read.afterBarrier() ? barrier() : recent.newest();
    if (read.query() == null) {
      return new LogCall.Result(at, null);
    }
    return view(
        at, view -> new LogCall.Result(view.logPosition(at), read.query().read(view.rows())));
  }

  private <T> T view(LogPosition reached, CatalogReplica.Reading<T> reading)
      throws IOException, InterruptedException {
    return reached == null ? reading.of(CatalogView.BLANK) : context.replica().read(reading);
  }

  private LogCall.News watch(LogCall.Poll poll) throws IOException, InterruptedException {
    var wake = new Semaphore(0);
    if (polls.put(poll.node(), wake) instanceof Semaphore earlier) {
      earlier.release();
    }
    try {
      KeeperRole role = admit(poll.caller());
      Duration wait = Duration.ofMillis(Math.min(poll.waitMillis(), LONGEST_POLL.toMillis()));
      return new LogCall.News(recent.awaitChanges(poll.prefixes(), wake, wait), role.leadership());
    } finally {
      polls.remove(poll.node(), wake);
    }
  }

  private LogCall.Blocks newest(LogCall.Caller caller) throws IOException, InterruptedException {
    admit(caller);
    barrier();
    return LogCall.Blocks.of(recent.last().stream().toList());
  }

  /** It answers from earlier knocks, which all who ask share. */
  private boolean isSilent(String keeper) {
    context.peers().find(keeper).ifPresent(context.peers()::knock);
    return context.peers().isSilent(keeper);
  }

  private LogCall.Offer backUp(LogCall.Caller caller) throws IOException, InterruptedException {
    admit(caller);
    if (barrier() == null) {
      throw NotServing.refused(BackupFile.NOTHING_TO_BACK_UP);
    }
    return context
        .offers()
        .offer(out -> context.replica().read(view -> BackupFile.write(view, out)));
  }

  /** Whether or not it serves. */
  private Upstream leader() throws NotServing {
    KeeperRole role = election.role();
    if (role.leader() == null) {
      throw role.obstacle();
    }
    return role.leader();
  }
}
