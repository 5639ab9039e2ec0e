package io.cutcheck.cluster.keeper.leader;

import io.cutcheck.cluster.archive.BlockId;
import io.cutcheck.cluster.archive.BucketArchive;
import io.cutcheck.cluster.archive.Diverged;
import io.cutcheck.cluster.archive.Snapshot;
import io.cutcheck.cluster.catalog.Answer;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.common.FormatLevel;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.InitialRows;
import io.cutcheck.cluster.keeper.LogContext;
import io.cutcheck.cluster.keeper.NotServing;
import io.cutcheck.cluster.keeper.head.Arbiter;
import io.cutcheck.cluster.keeper.head.ChainWriter;
import io.cutcheck.cluster.keeper.head.HistoryRollback;
import io.cutcheck.cluster.keeper.rebuild.ForeignStores;
import io.cutcheck.cluster.keeper.rebuild.Rebuild;
import io.cutcheck.cluster.keeper.rows.BlockPayloads;
import io.cutcheck.cluster.keeper.rows.CatalogView;
import io.cutcheck.cluster.keeper.rows.DraftRows;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.keeper.rpc.RequestQueue.Pending;
import io.cutcheck.cluster.keeper.upkeep.MembershipRecorder;
import io.cutcheck.cluster.peer.Member;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Leads a cluster that has no block. Blank nodes can't tell a first start from a loss of all their
 * disks, so they serve nothing until the operator says which it is, by {@code cluster init} or
 * {@code cluster rebuild}. A node that is its own only keeper takes a client's first write for the
 * former, and so can be restored until then. Nothing is founded beside another catalog's data.
 */
final class ClusterBootstrap {
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);
  private static final Duration BETWEEN_EXAMINATIONS = Duration.ofMillis(500);
  private static final int ASKED_TOGETHER = 100;
  private static final int SESSIONS_FOR_A_KEEPER = 2;

  private final LogContext context;
  private final Arbiter.Session session;
  private final ChainWriter chain;
  private final LeaderInbox inbox;
  private final Consumer<NotServing> show;
  private final long sinceNanos;

  /** In a large cluster these are not asked twice in one session. */
  private final Set<Member> blank = new HashSet<>();

  /**
   * @param show takes null while the cluster answers from its empty rows
   */
  ClusterBootstrap(
      LogContext context,
      Arbiter.Session session,
      ChainWriter chain,
      LeaderInbox inbox,
      Consumer<NotServing> show) {
    this.context = context;
    this.session = session;
    this.chain = chain;
    this.inbox = inbox;
    this.show = show;
    sinceNanos = context.clock().nanoTime();
  }

  /** Returns once block 1 is chosen, or a rebuild is asked for. */
  void run() throws IOException, InterruptedException {
    awaitKeepers();
    List<Member> examined = null;
    long examinedAt = 0;
    while (!session.hasEnded()) {
      inbox.requireNoEvidence();
      List<Member> members = context.peers().all();
      if (examined == null
          || members != examined && context.clock().hasElapsed(BETWEEN_EXAMINATIONS, examinedAt)) {
        if (examine(false, 0)) {
          return;
        }
        examined = members;
        examinedAt = context.clock().nanoTime();
        show.accept(context.foundsItself() ? null : NotServing.notFounded());
      }
      // Nodes that ran through a loss may be about to join, with what a rebuild needs.
      boolean settled = context.foundsItself() || Rebuild.hasSettled(context, sinceNanos);
      if (initIfAsked() || settled && inbox.rebuilds().hasAny()) {
        return;
      }
      if (inbox.commands().take(LOOK_EVERY)
              instanceof Pending<LogCall.Proposal, LogCall.Result> first
          && isFoundedBy(first)) {
        return;
      }
    }
  }

  /** Whether it has founded the cluster. What has stopped it earlier may have gone since. */
  boolean initIfAsked() throws IOException, InterruptedException {
    if (!(inbox.inits().poll() instanceof Pending<LogCall.Init, Boolean> init)) {
      return false;
    }
    try {
      if (HistoryRollback.shownBy(init.request().caller(), CatalogView.BLANK).orElse(null)
          instanceof HistoryRollback evidence) {
        throw evidence;
      }
      int majority = context.keepers().majority();
      if (context.keepers().nodes().size() < majority) {
        init.answer()
            .completeExceptionally(
                NotServing.forNow("a new cluster needs " + majority + " of its keepers"));
        return false;
      }
      examine(true, init.request().nonce());
      init.answer().complete(true);
      return true;
    } catch (HistoryRollback | Diverged | InitialRows.Refused e) {
      init.answer().completeExceptionally(NotServing.refused(e.getMessage()));
      throw e;
    } catch (IOException e) {
      init.answer().completeExceptionally(NotServing.of(e));
      throw e;
    }
  }

  /** A keeper that is no member yet may be about to be, and may have the data. */
  private void awaitKeepers() throws InterruptedException {
    Duration patience = context.sessionTimeout().multipliedBy(SESSIONS_FOR_A_KEEPER);
    while (context.peers().awaitsAServer()
        && !session.hasEnded()
        && !context.clock().hasElapsed(patience, sinceNanos)) {
      show.accept(NotServing.forNow("the keepers wait for the others to join"));
      context.clock().sleep(LOOK_EVERY);
    }
  }

  /** A command that would change a row founds the cluster, and is then sent again. */
  private boolean isFoundedBy(Pending<LogCall.Proposal, LogCall.Result> command)
      throws IOException, InterruptedException {
    try {
      if (!context.foundsItself()) {
        return false;
      }
      Transaction first = firstChanges(CatalogView.BLANK.rows(), 0);
      new MembershipRecorder(context.peers()).record(first);
      var trial = new Transaction(first, first.position());
      Answer answer = command.request().command().execute(trial);
      if (!trial.changes().isEmpty()) {
        return examine(true, 0);
      }
      session.prove();
      command.answer().complete(new LogCall.Result(null, answer));
      return false;
    } finally {
      command.answer().completeExceptionally(NotServing.forNow("the cluster is being founded"));
    }
  }

  /** Whether it has founded the cluster. An older version's catalog needs nobody's word. */
  private boolean examine(boolean wanted, long founder) throws IOException, InterruptedException {
    requireBlank();
    long cluster = context.tasks().random().nextLong(1, Long.MAX_VALUE);
    try (var rows = new DraftRows(context.replica(), BlockId.origin(cluster))) {
      Optional<Snapshot> base = Optional.empty();
      Runnable hold =
          () -> show.accept(NotServing.forNow("the catalog's first rows are being written"));
      rows.beforeFirstUse(hold);
      if (context.origin().fill(rows)) {
        rows.upgrade(context.upgrade());
        base = Optional.of(rows.storeIn(context.archive(), FormatLevel.OLDEST_SERVED));
        session.prove();
        context.origin().stored();
      } else if (context.archive() instanceof BucketArchive bucket && bucket.hasRuns()) {
        throw new HistoryRollback(bucket.location() + " has runs, but the keepers know of none");
      } else if (!wanted) {
        return false;
      }
      hold.run();
      inbox.requireNoEvidence();
      List<Row> changes = rows.read(all -> firstChanges(all, founder).changes());
      byte[] payload = BlockPayloads.of(changes).getFirst();
      chain.choose(context.archive().found(cluster, base, FormatLevel.OLDEST_SERVED, payload));
      rows.install();
      return true;
    }
  }

  /** A large cluster is asked in groups, so that one node's silence does not void all answers. */
  private void requireBlank() throws IOException, InterruptedException {
    List<Member> doubtful =
        context.peers().all().stream()
            .filter(
                node ->
                    !context.peers().isLarge()
                        || context.keepers().nodes().contains(node.id())
                        || !blank.contains(node))
            .toList();
    int from = 0;
    do {
      requireBlank(doubtful.subList(from, Math.min(doubtful.size(), from + ASKED_TOGETHER)));
      from += ASKED_TOGETHER;
    } while (from < doubtful.size());
  }

  private void requireBlank(List<Member> asked) throws IOException, InterruptedException {
    var shown =
        context.ask(
            asked.stream().map(Member::id).toList(), LogCall.KNOWN_POSITIONS, context.keeper());
    if (HistoryRollback.among(shown, CatalogView.BLANK).orElse(null)
        instanceof HistoryRollback evidence) {
      throw evidence;
    }
    if (!context.archive().isBlank(asked)) {
      throw new HistoryRollback("the archive has blocks, but the keepers know of none");
    }
    if (ForeignStores.among(shown, "").inWords().orElse(null) instanceof String evidence) {
      throw new HistoryRollback(evidence);
    }
    List<String> silent =
        asked.stream().map(Member::id).filter(node -> !shown.containsKey(node)).toList();
    if (!silent.isEmpty()) {
      throw new Unavailable(silent + " have not said whether they hold a catalog's runs");
    }
    blank.addAll(asked);
  }

  private Transaction firstChanges(Rows base, long founder) {
    var tx = new Transaction(base, 1);
    HistoryTable.open(tx, context.tasks().random().nextLong());
    HistoryTable.found(tx, founder);
    return tx;
  }
}
