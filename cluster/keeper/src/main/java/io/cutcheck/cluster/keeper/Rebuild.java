package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.BlockId;
import io.cutcheck.cluster.archive.Snapshot;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.Doubt;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.peer.Member;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Overwrites the head with the longest unbroken chain. If that may be short, it needs force. */
final class Rebuild {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuild.class);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
  private static final String IN_DOUBT =
      " Every batch is in doubt, and none passes until `cutcheck cluster rebuild --accept PREFIX`.";

  private final LogContext context;
  private final ChainWriter chain;
  private final long leadingSinceNanos;

  Rebuild(LogContext context, ChainWriter chain, long leadingSinceNanos) {
    this.leadingSinceNanos = leadingSinceNanos;
    this.context = context;
    this.chain = chain;
  }

  static RebuildResult needless(HeadValue head) {
    long position = head.block() == null ? 0 : head.block().position();
    return new RebuildResult(false, position, "The cluster is serving, so nothing was changed.");
  }

  RebuildResult run(LogCall.Repair repair) throws IOException, InterruptedException {
    HeadValue head = chain.head();
    if (head.block() != null
        && ArchiveCheck.otherMedium(context.archive(), head.block()).orElse(null)
            instanceof String why) {
      throw new RebuildRefused("nothing was rebuilt: " + why);
    }
    if (head.block() == null && head.stopped() == null && repair.backup() == null) {
      return new RebuildResult(false, 0, "No node knows of a catalog, so nothing was changed.");
    }
    while (true) {
      List<Member> members = context.peers().all();
      if (attempt(repair, hasSettled()).orElse(null) instanceof RebuildResult result) {
        return result;
      }
      do {
        context.clock().sleep(LOOK_EVERY);
      } while (members == context.peers().all() && !hasSettled());
    }
  }

  /** Nodes that ran through the loss must first give up their sessions, and then join again. */
  private boolean hasSettled() {
    return context.clock().hasElapsed(context.sessionTimeout().multipliedBy(3), leadingSinceNanos);
  }

  /** Empty if there are doubts that a node which is about to join might remove. */
  private Optional<RebuildResult> attempt(LogCall.Repair repair, boolean settled)
      throws IOException, InterruptedException {
    try (DraftRows rows = emptyRows()) {
      var source = new RebuildSource(context, chain.head().block());
      source.replay(rows);
      if (source.doubts().isEmpty()) {
        return Optional.of(
            begin(rows, source, _ -> {}, "the archive, with every acknowledged call."));
      }
      if (!settled) {
        return Optional.empty();
      }
      if (source.end().isPresent() || repair.backup() == null) {
        return Optional.of(despiteDoubts(rows, source, repair));
      }
      restore(repair.backup(), rows);
      rows.moveTo(source.farBeyond(rows.at()));
      BackupFile.dropVerdicts(rows);
      return Optional.of(force(rows, source, "the backup, and its runs are being checked again"));
    }
  }

  private DraftRows emptyRows() {
    long cluster = context.tasks().random().nextLong(1, Long.MAX_VALUE);
    return new DraftRows(context.replica(), BlockId.origin(cluster));
  }

  private RebuildResult despiteDoubts(
      DraftRows replayed, RebuildSource source, LogCall.Repair repair)
      throws IOException, InterruptedException {
    boolean own = source.isBehindOwnRows();
    String what =
        source.end().isEmpty() ? "an empty catalog" : "the archive up to " + replayed.at();
    if (own) {
      what = "the rows that " + context.self() + " has up to " + context.replica().last();
    }
    what += repair.backup() == null ? "" : ", and not from the backup";
    // A backup implies force. A lone snapshot may be what an interrupted rebuild made of that
    // backup.
    if (!repair.force() && (repair.backup() == null || source.chain().last().isPresent())) {
      throw new RebuildRefused(
          "nothing was rebuilt, because acknowledged calls may be missing: %s. Start the missing nodes and try again%s. With --force, the cluster goes on from %s"
              .formatted(
                  String.join("; ", source.doubts()),
                  source.end().isEmpty() ? ", or give --backup" : "",
                  what));
    }
    try (DraftRows copy = emptyRows()) {
      if (own) {
        copy.copyReplica();
      }
      DraftRows rows = own ? copy : replayed;
      rows.moveTo(source.farBeyond(rows.at()));
      return force(rows, source, what);
    }
  }

  private void restore(LogCall.Offer backup, DraftRows rows) throws RebuildRefused {
    try {
      context.offers().fetch(backup, in -> BackupFile.read(in, rows));
    } catch (IOException e) {
      throw new RebuildRefused(
          "nothing was rebuilt, because the backup can't be read: " + e.getMessage());
    }
  }

  private RebuildResult force(DraftRows rows, RebuildSource source, String what)
      throws IOException, InterruptedException {
    rows.write(Doubt::raise);
    return begin(rows, source, HistoryTable::force, what + "." + IN_DOUBT);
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
