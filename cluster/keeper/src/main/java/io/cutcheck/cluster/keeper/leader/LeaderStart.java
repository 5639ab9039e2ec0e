package io.cutcheck.cluster.keeper.leader;

import io.cutcheck.cluster.archive.BlockId;
import io.cutcheck.cluster.archive.BucketArchive;
import io.cutcheck.cluster.archive.DamagedData;
import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.archive.MissingBlocks;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.FormatUpgrade;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.common.FormatLevel;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.coordination.SessionLength;
import io.cutcheck.cluster.keeper.LogContext;
import io.cutcheck.cluster.keeper.NotServing;
import io.cutcheck.cluster.keeper.client.ArchiveCheck;
import io.cutcheck.cluster.keeper.client.SharedBucket;
import io.cutcheck.cluster.keeper.head.ChainWriter;
import io.cutcheck.cluster.keeper.head.HeadFiles;
import io.cutcheck.cluster.keeper.head.HistoryRollback;
import io.cutcheck.cluster.keeper.head.SessionContinuity;
import io.cutcheck.cluster.keeper.rows.CatalogReplica;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.keeper.upkeep.MembershipRecorder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Takes a new leader from the head that it finds to an {@code Open} block of its own. */
final class LeaderStart {
  private final LogContext context;
  private final ChainWriter chain;
  private final SessionContinuity continuity;
  private final SharedBucket shared;
  private final Runnable showUpgrading;
  private final long sinceNanos;
  private boolean headIsNewest;

  LeaderStart(
      LogContext context,
      ChainWriter chain,
      SessionContinuity continuity,
      SharedBucket shared,
      Runnable showUpgrading) {
    this.showUpgrading = showUpgrading;
    this.context = context;
    this.chain = chain;
    this.continuity = continuity;
    this.shared = shared;
    sinceNanos = context.clock().nanoTime();
  }

  /** For a head with which this leader has itself begun a history. */
  void skipChecks() {
    headIsNewest = true;
  }

  /** May be repeated after a failure. */
  void run() throws IOException, InterruptedException {
    try {
      start();
    } catch (Unavailable | MissingBlocks | DamagedData e) {
      throw new NotServing(
          NotServing.Kind.WITHOUT_ARCHIVE, Unavailable.CANNOT_START + ": " + e.getMessage());
    }
  }

  private void start() throws IOException, InterruptedException {
    CatalogReplica replica = context.replica();
    LogBlock head = chain.head().block();
    if (ArchiveCheck.otherMedium(context.archive(), head).orElse(null) instanceof String why) {
      throw NotServing.refused(why);
    }
    if (replica.last() instanceof BlockId own
        && own.cluster() == head.id().cluster()
        && own.position() > head.position()) {
      throw new HistoryRollback(
          context.self() + " has applied " + own + ", but the newest is " + head);
    }
    headIsNewest = headIsNewest || continuity.holds();
    if (!headIsNewest) {
      // First without the members, since an old head's rows may be gone from the archive.
      context.archive().requireNothingAfter(head, List.of(), Duration.ZERO);
      requireHoldersThatRemember(head); // Before this keeper has rows, and so remembers too.
    }
    replica.catchUp(head);
    if (!headIsNewest) {
      List<String> members = replica.read(view -> MembershipRecorder.listed(view.rows()));
      Duration left =
          SessionLength.among(members.size(), context.sessionTimeout())
              .minus(context.clock().since(sinceNanos));
      context
          .archive()
          .requireNothingAfter(head, members, left.isNegative() ? Duration.ZERO : left);
    }
    if (!headIsNewest && context.archive() instanceof BucketArchive bucket) {
      HeadFiles.requireIn(bucket, head);
    }
    if (shared.whyNotLead(head).orElse(null) instanceof String why) {
      throw new Unavailable(why);
    }
    context.archive().confirm(head, chain.copies());
    if (!head.id().equals(replica.last())) {
      replica.apply(head);
    }
    if (!headIsNewest) {
      requireAllKnownPositions();
    }
    headIsNewest = true;
    open();
  }

  /**
   * An archive on a node that has heard nothing of its cluster is a restored copy, and can't tell
   * what followed. Nobody has heard of a history before its first two blocks are confirmed.
   */
  private void requireHoldersThatRemember(LogBlock head) throws IOException, InterruptedException {
    List<String> unsure = isAmongFirstBlocks(head) ? List.of() : holdersUnaware(head);
    if (unsure.size() > 1) {
      throw new Unavailable(
          "the catalog may have gone back: the holders "
              + unsure
              + " are away, or their archives are restored copies");
    }
  }

  /** Whether a further block would leave a history from which no leader could start just now. */
  boolean awaitsHolders() throws IOException, InterruptedException {
    LogBlock head = chain.head().block();
    return isAmongFirstBlocks(head) && holdersUnaware(head).size() > 1;
  }

  private static boolean isAmongFirstBlocks(LogBlock head) {
    return head.position() - head.base().position() <= 2;
  }

  private List<String> holdersUnaware(LogBlock head) throws IOException, InterruptedException {
    List<String> holders = context.archive().presentHolders(head);
    var shown = context.ask(holders, LogCall.KNOWN_POSITIONS, context.keeper());
    return holders.stream()
        .filter(node -> !shown.containsKey(node) || !shown.get(node).remembers(head.id().cluster()))
        .toList();
  }

  private void requireAllKnownPositions() throws IOException, InterruptedException {
    Map<String, LogCall.KnownPositions> shown = context.knownPositions();
    if (context.replica().read(view -> HistoryRollback.among(shown, view)).orElse(null)
        instanceof HistoryRollback evidence) {
      throw evidence;
    }
  }

  /** Rows of an older version are converted here, from the term's first block on. */
  private void open() throws IOException, InterruptedException {
    append(tx -> HistoryTable.open(tx, context.tasks().random().nextLong()));
    while (context.replica().read(view -> FormatUpgrade.isDue(view.rows()))) {
      showUpgrading.run();
      append(_ -> {});
    }
  }

  private void append(Consumer<Transaction> work) throws IOException, InterruptedException {
    LogBlock head = chain.head().block();
    List<Row> changes =
        context
            .replica()
            .read(
                view -> {
                  var tx = new Transaction(view.rows(), head.position() + 1);
                  work.accept(tx);
                  context.upgrade().step(tx);
                  return tx.changes();
                });
    chain.append(
        changes,
        Math.max(head.level(), FormatLevel.OLDEST_SERVED),
        Optional.empty(),
        (_, why) -> {
          throw why;
        });
  }
}
