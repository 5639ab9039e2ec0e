package io.cutcheck.cluster.keeper.rebuild;

import io.cutcheck.cluster.archive.BlockId;
import io.cutcheck.cluster.archive.Snapshot;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.Doubt;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.cluster.FormerClusters;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.catalog.cluster.ReceiptAlarm;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.catalog.team.RestoredAccess;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.keeper.LogContext;
import io.cutcheck.cluster.keeper.NotServing;
import io.cutcheck.cluster.keeper.RebuildRefused;
import io.cutcheck.cluster.keeper.RebuildResult;
import io.cutcheck.cluster.keeper.client.ArchiveCheck;
import io.cutcheck.cluster.keeper.head.ChainWriter;
import io.cutcheck.cluster.keeper.head.HeadValue;
import io.cutcheck.cluster.keeper.rows.BlockPayloads;
import io.cutcheck.cluster.keeper.rows.DraftRows;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.peer.Member;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Overwrites the head with the longest unbroken chain. If that may be short, it needs force. */
public final class Rebuild {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuild.class);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
  private static final String IN_DOUBT =
      " Every batch is in doubt, also one that begins later, and none passes until `cutcheck"
          + " cluster rebuild --accept PREFIX`. Send the latest runs, suites and pins again, and"
          + " repeat the latest gates of lines, resolutions, mutes and merges."
          + " Nothing expires until `--accept ''`.";

  private final LogContext context;
  private final ChainWriter chain;
  private final long leadingSinceNanos;

  public Rebuild(LogContext context, ChainWriter chain, long leadingSinceNanos) {
    this.leadingSinceNanos = leadingSinceNanos;
    this.context = context;
    this.chain = chain;
  }

  public static RebuildResult needless(HeadValue head) {
    long position = head.block() == null ? 0 : head.block().position();
    return new RebuildResult(false, position, "The cluster is serving, so nothing was changed.");
  }

  /** Nodes that ran through the loss must first give up their sessions, and then join again. */
  public static boolean hasSettled(LogContext context, long leadingSinceNanos) {
    return context.clock().hasElapsed(context.sessionTimeout().multipliedBy(3), leadingSinceNanos);
  }

  public static RebuildRefused unreadableBackup(IOException why) {
    return new RebuildRefused(
        "nothing was rebuilt, because the backup can't be read: " + why.getMessage());
  }

  public RebuildResult run(LogCall.Repair repair) throws IOException, InterruptedException {
    HeadValue head = chain.head();
    if (head.block() != null
        && ArchiveCheck.otherMedium(context.archive(), head.block()).orElse(null)
            instanceof String why) {
      throw new RebuildRefused("nothing was rebuilt: " + why);
    }
    if (head.block() == null && head.stopped() == null && repair.backup() == null) {
      throw new RebuildRefused(
          "nothing was rebuilt, because no node that is up knows of a catalog. "
              + NotServing.INIT_ADVICE);
    }
    while (true) {
      List<Member> members = context.peers().all();
      if (attempt(repair, hasSettled(context, leadingSinceNanos)).orElse(null)
          instanceof RebuildResult result) {
        return result;
      }
      do {
        context.clock().sleep(LOOK_EVERY);
      } while (members == context.peers().all() && !hasSettled(context, leadingSinceNanos));
    }
  }

  /** Empty if there are doubts that a node which is about to join might remove. */
  private Optional<RebuildResult> attempt(LogCall.Repair repair, boolean settled)
      throws IOException, InterruptedException {
    try (DraftRows rows = emptyRows()) {
      RebuildSource source = RebuildSource.survey(context, chain.head().block());
      source.replay(rows);
      source.doubtBackup(repair.backupOf(), rows);
      // Only the operator can say that the receipt is genuine.
      if (repair.force() && rows.read(new ReceiptAlarm.Read()::read).isPresent()) {
        source.doubts().add("a client has a receipt that the archive lacks");
      }
      if (source.doubts().isEmpty()) {
        if (isOfOtherCluster(repair.backupOf(), rows)) {
          throw new RebuildRefused(
              "nothing was rebuilt, because the backup is of another cluster than the archive,"
                  + " which is whole. Repeat this without --backup");
        }
        return Optional.of(
            begin(rows, source, _ -> {}, "the archive, with every acknowledged call."));
      }
      if (!settled) {
        return Optional.empty();
      }
      if (!isWanted(rows, source, repair) && !areKeepersRowsWanted(source, repair)) {
        for (long cluster : source.otherArchives()) {
          try (DraftRows its = emptyRows()) {
            RebuildSource other = RebuildSource.surveyOf(context, cluster);
            other.replay(its);
            if (isWanted(its, other, repair)) {
              return Optional.of(despiteDoubts(its, other, repair));
            }
          }
        }
      }
      return Optional.of(despiteDoubts(rows, source, repair));
    }
  }

  private static boolean isOfOtherCluster(LogCall.BackupOwner backup, DraftRows rows) {
    return backup != null && backup.cluster() != rows.at().cluster();
  }

  /**
   * Of several clusters, the backup's is meant, or else one whose runs have been left on a disk.
   */
  private static boolean isWanted(DraftRows replayed, RebuildSource source, LogCall.Repair repair)
      throws IOException, InterruptedException {
    return repair.backupOf() == null
        ? replayed.read(source::hasRunsOf)
        : !isOfOtherCluster(repair.backupOf(), replayed);
  }

  /** They may be all that is left of their cluster. */
  private boolean areKeepersRowsWanted(RebuildSource source, LogCall.Repair repair)
      throws IOException, InterruptedException {
    if (!(source.furtherRows(null).orElse(null) instanceof KeeperRows further)
        || chain.head().block() == null) {
      return false;
    }
    try (DraftRows copy = emptyRows()) {
      further.copyTo(copy, context);
      return isWanted(copy, source, repair);
    }
  }

  private DraftRows emptyRows() {
    long cluster = context.tasks().random().nextLong(1, Long.MAX_VALUE);
    return new DraftRows(context.replica(), BlockId.origin(cluster));
  }

  private RebuildResult despiteDoubts(DraftRows rows, RebuildSource source, LogCall.Repair repair)
      throws IOException, InterruptedException {
    Optional<KeeperRows> further = source.furtherRows(repair.backupOf());
    boolean backupIsFurthest =
        repair.backupOf() == null
            ? repair.backup() != null && source.end().isEmpty()
            : rows.view(view -> source.isBehind(repair.backupOf().moment(), view));
    if (further.isPresent() || !backupIsFurthest) {
      return fromWhatIsLeft(rows, further, source, repair);
    }
    try (DraftRows empty = emptyRows()) {
      return fromBackup(empty, source, repair);
    }
  }

  private RebuildResult fromWhatIsLeft(
      DraftRows replayed, Optional<KeeperRows> further, RebuildSource source, LogCall.Repair repair)
      throws IOException, InterruptedException {

    String what =
        source.end().isEmpty() ? "an empty catalog" : "the archive up to " + replayed.at();
    if (further.isPresent()) {
      what = "the rows that " + further.get().node() + " has up to " + further.get().at();
    }
    what += repair.backup() == null ? "" : ", and not from the backup";
    try (DraftRows copy = emptyRows()) {
      if (further.isPresent()) {
        further.get().copyTo(copy, context);
        source.requireNoOtherRestore(copy, further.get().node());
      }
      // A backup implies force. A lone snapshot may be what an interrupted rebuild made of that
      // backup.
      if (!repair.force()
          && (repair.backup() == null
              || source.chain().last().isPresent()
              || isOfOtherCluster(repair.backupOf(), replayed)
              || replayed.read(source::foreignStores).inWords().isPresent())) {
        throw new RebuildRefused(
            "nothing was rebuilt, because acknowledged calls may be missing: %s. Start the missing nodes and try again%s. With --force, the cluster goes on from %s"
                .formatted(
                    String.join("; ", source.doubts()),
                    source.end().isEmpty()
                        ? ", put back the `archive` folders beside `store`, or give --backup"
                        : "",
                    what));
      }
      DraftRows rows = further.isPresent() ? copy : replayed;
      jump(rows, source);
      return force(rows, source, what);
    }
  }

  private RebuildResult fromBackup(DraftRows rows, RebuildSource source, LogCall.Repair repair)
      throws IOException, InterruptedException {
    try {
      context.offers().fetch(repair.backup(), in -> BackupFile.read(in, rows));
    } catch (IOException e) {
      throw unreadableBackup(e);
    }
    source.requireNoOtherRestore(rows, "the backup");
    if (!repair.force()
        && rows.read(source::foreignStores).inWords().orElse(null) instanceof String foreign) {
      throw new RebuildRefused(
          "nothing was rebuilt, because %s than the backup's. Give the right backup, or stop those nodes. With --force, the cluster goes on from this backup, and takes their disks over"
              .formatted(foreign));
    }
    jump(rows, source);
    BackupFile.dropVerdicts(rows);
    return force(rows, source, "the backup, and its runs are being checked again");
  }

  /** The positions in between get a term of their own, so that no lost block passes for one. */
  private void jump(DraftRows rows, RebuildSource source) throws IOException, InterruptedException {
    BlockId end = rows.at();
    rows.moveTo(end.jumpTo(end.position() + 1));
    rows.write(tx -> HistoryTable.open(tx, context.tasks().random().nextLong()));
    rows.moveTo(source.farBeyond(end));
    rows.upgrade(context.upgrade()); // What follows changes them, by this version's rules.
  }

  private RebuildResult force(DraftRows rows, RebuildSource source, String what)
      throws IOException, InterruptedException {
    String recorded = rows.read(Terms::read).location();
    if (!recorded.isEmpty()
        && Terms.DISKS.equals(recorded) != Terms.DISKS.equals(source.location())) {
      throw new RebuildRefused(
          "nothing was rebuilt: that catalog keeps its files on %s, and these nodes on %s. Correct their --store"
              .formatted(recorded, source.location()));
    }
    Call call =
        Call.at(rows.at().position() - 1).by("rebuild", Prefixes.ANY, context.clock().now());
    var removed = new ArrayList<String>();
    rows.write(
        tx -> {
          Doubt.raise(tx);
          removed.addAll(RestoredAccess.removeAll(tx, call));
          takeOver(tx, source, rows.at().cluster());
        });
    String access =
        removed.isEmpty()
            ? " No named token or hook is in force."
            : " These may have been revoked, so they were removed; make again those that you need: %s."
                .formatted(String.join(", ", removed));
    return begin(rows, source, HistoryTable::force, what + "." + IN_DOUBT + access);
  }

  /** The members, their disks and their bucket are this cluster's from now on. */
  private void takeOver(Transaction tx, RebuildSource source, long cluster) {
    List<String> foreign = source.foreignStores(tx).ids();
    FormerClusters.add(tx, source.clustersOtherThan(cluster), foreign);
    Terms terms = Terms.read(tx);
    String storeId =
        terms.storeId().isEmpty() && !foreign.isEmpty() ? foreign.getFirst() : terms.storeId();
    if (!storeId.isEmpty()) {
      terms.withStore(storeId, source.location()).write(tx);
    }
  }

  /** The rows become a snapshot, which the new head follows. */
  private RebuildResult begin(
      DraftRows rows, RebuildSource source, Consumer<Transaction> mark, String what)
      throws IOException, InterruptedException {
    long position = rows.at().position() + 1;
    List<Row> changes =
        rows.read(
            all -> {
              var tx = new Transaction(all, position);
              HistoryTable.open(tx, context.tasks().random().nextLong());
              mark.accept(tx);
              return tx.changes();
            });
    int level = rows.read(HistoryTable::level);
    Snapshot base = rows.storeIn(context.archive(), level);
    byte[] payload = BlockPayloads.of(changes).getFirst();
    chain.choose(context.archive().restart(source.chain(), base, level, payload));
    rows.install();
    var result = new RebuildResult(true, position, "The catalog was rebuilt from " + what);
    LOG.warn(result.message());
    return result;
  }
}
