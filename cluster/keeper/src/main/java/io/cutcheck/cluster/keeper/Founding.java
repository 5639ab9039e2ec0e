package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.BlockId;
import io.cutcheck.cluster.archive.BucketArchive;
import io.cutcheck.cluster.archive.Snapshot;
import io.cutcheck.cluster.catalog.Answer;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.common.FormatLevel;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.RequestQueue.Pending;
import io.cutcheck.cluster.peer.Member;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Leads a cluster that has no block. Blank nodes look like a new cluster, so it writes nothing
 * before a client does: until then, any node that knows better can still stop it.
 */
final class Founding {
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);
  private static final Duration BETWEEN_EXAMINATIONS = Duration.ofMillis(500);
  private static final int ASKED_TOGETHER = 100;
  private static final int SESSIONS_FOR_A_KEEPER = 5;

  private final LogContext context;
  private final Arbiter.Session session;
  private final ChainWriter chain;
  private final LeaderInbox inbox;
  private final long cluster;

  /** In a large cluster these are not asked twice in one session. Only keepers get reminders. */
  private final Set<Member> blank;

  Founding(
      LogContext context,
      Arbiter.Session session,
      ChainWriter chain,
      LeaderInbox inbox,
      Set<Member> blank) {
    this.blank = blank;
    this.context = context;
    this.session = session;
    this.chain = chain;
    this.inbox = inbox;
    cluster = context.tasks().random().nextLong(1, Long.MAX_VALUE);
  }

  /**
   * Returns once block 1 is chosen, or a rebuild is asked for.
   *
   * @param show takes null while the cluster answers from its empty rows
   */
  void run(Consumer<NotServing> show) throws IOException, InterruptedException {
    context.clock().sleep(Reminders.LISTENING);
    awaitKeepers(show);
    List<Member> examined = null;
    long examinedAt = 0;
    while (!session.hasEnded()) {
      inbox.requireNoEvidence();
      List<Member> members = context.peers().all();
      if (examined == null
          || !context.reminders().received().isEmpty()
          || members != examined && context.clock().hasElapsed(BETWEEN_EXAMINATIONS, examinedAt)) {
        if (examine(false, show)) {
          return;
        }
        examined = members;
        examinedAt = context.clock().nanoTime();
        show.accept(null);
      }
      if (inbox.rebuilds().hasAny()) {
        return;
      }
      if (inbox.commands().take(LOOK_EVERY)
              instanceof Pending<LogCall.Proposal, LogCall.Result> first
          && isFoundedBy(first, show)) {
        return;
      }
    }
  }

  /**
   * Blank ZooKeeper servers start only once all have answered. So a keeper that is no member yet is
   * about to be, unless it has died since, and it may have the data.
   */
  private void awaitKeepers(Consumer<NotServing> show) throws InterruptedException {
    long since = context.clock().nanoTime();
    Duration patience = context.sessionTimeout().multipliedBy(SESSIONS_FOR_A_KEEPER);
    while (context.peers().awaitsAServer()
        && !session.hasEnded()
        && !context.clock().hasElapsed(patience, since)) {
      show.accept(NotServing.forNow("a new cluster waits for all its keepers to join"));
      context.clock().sleep(LOOK_EVERY);
    }
  }

  /** A command that would change a row founds the cluster, and is then sent again. */
  private boolean isFoundedBy(
      Pending<LogCall.Proposal, LogCall.Result> command, Consumer<NotServing> show)
      throws IOException, InterruptedException {
    try {
      Transaction first = firstChanges(CatalogView.BLANK.rows());
      new MemberDuty(context.peers()).record(first);
      var trial = new Transaction(first, first.position());
      Answer answer = command.request().command().execute(trial);
      if (!trial.changes().isEmpty()) {
        return examine(true, show);
      }
      session.prove();
      command.answer().complete(new LogCall.Result(null, answer));
      return false;
    } finally {
      command.answer().completeExceptionally(NotServing.forNow("the cluster is being founded"));
    }
  }

  /** Whether it has founded the cluster. */
  private boolean examine(boolean wanted, Consumer<NotServing> show)
      throws IOException, InterruptedException {
    requireBlank();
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
        throw new WentBack(bucket.location() + " has runs, but the keepers know of none");
      } else if (!wanted) {
        return false;
      }
      hold.run();
      inbox.requireNoEvidence();
      List<Row> changes = rows.read(all -> firstChanges(all).changes());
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
        context.ask(asked.stream().map(Member::id).toList(), LogCall.SIGHTINGS, context.keeper());
    if (WentBack.among(shown, CatalogView.BLANK).orElse(null) instanceof WentBack evidence) {
      throw evidence;
    }
    if (!context.archive().isBlank(asked)) {
      throw new WentBack("the archive has blocks, but the keepers know of none");
    }
    if (ForeignStores.among(shown, "").inWords().orElse(null) instanceof String evidence) {
      throw new WentBack(evidence);
    }
    List<String> silent =
        asked.stream().map(Member::id).filter(node -> !shown.containsKey(node)).toList();
    if (!silent.isEmpty()) {
      throw new Unavailable(silent + " have not said whether they hold a catalog's runs");
    }
    blank.addAll(asked);
  }

  private Transaction firstChanges(Rows base) {
    var tx = new Transaction(base, 1);
    HistoryTable.open(tx, context.tasks().random().nextLong());
    return tx;
  }
}
