package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.BlockHome;
import io.cutcheck.cluster.archive.BlockId;
import io.cutcheck.cluster.archive.Diverged;
import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.archive.LongestChain;
import io.cutcheck.cluster.archive.Sighting;
import io.cutcheck.cluster.archive.Snapshot;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.Doubt;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Overwrites the head with the longest unbroken chain. If that may lack a confirmed block it needs
 * force, which jumps far ahead, so that no position or id of the dropped history is used again.
 */
final class Rebuild {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuild.class);
  private static final long JUMP = 1L << 30;

  private final LogContext context;
  private final ChainWriter chain;
  private final LogBlock head;
  private final List<String> doubts = new ArrayList<>();
  private final Map<String, LogCall.Sightings> sightings = new TreeMap<>();

  Rebuild(LogContext context, ChainWriter chain) {
    this.context = context;
    this.chain = chain;
    head = chain.head().block();
  }

  static RebuildResult needless(HeadValue head) {
    long position = head.block() == null ? 0 : head.block().position();
    return new RebuildResult(false, position, "The cluster is serving, so nothing was changed.");
  }

  RebuildResult run(LogCall.Repair repair) throws IOException, InterruptedException {
    try {
      return run(repair, survey());
    } catch (Diverged e) {
      throw new RebuildRefused("nothing was rebuilt: " + e.getMessage());
    }
  }

  private LongestChain survey() throws IOException, InterruptedException {
    OptionalLong cluster =
        head == null ? OptionalLong.empty() : OptionalLong.of(head.id().cluster());
    LongestChain found = context.archive().survey(cluster);
    sightings.putAll(context.sightings());
    doubts.addAll(found.doubts());
    return found;
  }

  private RebuildResult run(LogCall.Repair repair, LongestChain found)
      throws IOException, InterruptedException {
    long cluster =
        found
            .last()
            .or(() -> Optional.ofNullable(head))
            .map(block -> block.id().cluster())
            .orElseGet(() -> context.tasks().random().nextLong(1, Long.MAX_VALUE));
    try (var rows = new DraftRows(context.replica(), BlockId.origin(cluster))) {
      if (found.last().isEmpty() && repair.backup() != null) {
        restore(repair.backup(), rows);
        jump(rows, found);
        BackupFile.dropVerdicts(rows);
        return begin(rows, found, true, "the backup. All its runs are being checked again");
      }
      boolean fromOwnRows = isAheadOf(found);
      if (found.last().isPresent()) {
        replay(found, rows);
        doubt(rows, found);
      } else {
        doubts.add("no archive is left");
      }
      if (doubts.isEmpty()) {
        return begin(rows, found, false, "the archive, with every acknowledged call");
      }
      String source =
          fromOwnRows
              ? "the rows of "
                  + context.self()
                  + ", up to position "
                  + context.replica().last().position()
              : found.last().isEmpty()
                  ? "an empty catalog"
                  : "the archive, up to position " + rows.at().position();
      if (!repair.force()) {
        throw new RebuildRefused(
            "nothing was rebuilt, because acknowledged calls may be missing: %s. Start the nodes that are missing and try again%s. With --force, the cluster goes on from %s"
                .formatted(
                    String.join("; ", doubts),
                    found.last().isEmpty() ? ", or give --backup" : "",
                    source));
      }
      if (!fromOwnRows) {
        jump(rows, found);
        return begin(rows, found, true, source);
      }
      try (var own = new DraftRows(context.replica(), rows.at())) {
        own.copyReplica();
        jump(own, found);
        return begin(own, found, true, source);
      }
    }
  }

  /** Whether this keeper's own rows are of the same cluster as the chain, and know more. */
  private boolean isAheadOf(LongestChain found) {
    return context.replica().last() instanceof BlockId own
        && found
            .last()
            .map(last -> last.id().cluster() == own.cluster() && last.position() < own.position())
            .orElse(true);
  }

  private void restore(LogCall.Offer backup, DraftRows rows) throws IOException {
    try {
      context
          .offers()
          .fetch(
              backup,
              in -> {
                try {
                  BackupFile.read(in, rows);
                  return null;
                } catch (InterruptedException e) {
                  Thread.currentThread().interrupt();
                  throw new InterruptedIOException();
                }
              });
    } catch (IOException e) {
      throw new RebuildRefused(
          "nothing was rebuilt, because the backup can't be read: " + e.getMessage());
    }
  }

  /** The head itself is replayed if it comes next, since a paused leader may yet confirm it. */
  private void replay(LongestChain found, DraftRows rows) throws IOException, InterruptedException {
    LogBlock last = found.last().orElseThrow();
    if (found.snapshot().orElse(null) instanceof Snapshot snapshot) {
      rows.moveTo(snapshot.at());
      context.archive().read(snapshot, rows::load);
    }
    if (!rows.at().equals(last.id())) {
      context.archive().replay(rows.at(), last, rows::apply);
      rows.apply(last);
    }
    if (head != null && head.previous().equals(last.id())) {
      rows.apply(head);
    }
    rows.moveTo(rows.at());
  }

  private void doubt(DraftRows rows, LongestChain found) throws IOException, InterruptedException {
    if (head != null && head.position() > rows.at().position()) {
      doubts.add("ZooKeeper has " + head + ", but the archive ends with " + rows.at());
    }
    rows.view(
        view -> {
          sightings.forEach(
              (node, shown) ->
                  shown.all().stream()
                      .filter(heard -> !view.accountsFor(heard))
                      .limit(1)
                      .forEach(
                          heard ->
                              doubts.add(WentBack.shownBy(node, heard, view.at()).getMessage())));
          if (found.last().orElseThrow().home() instanceof BlockHome.Holders) {
            doubtAbsences(view.rows(), found.answered());
          }
          return null;
        });
  }

  /** Any two machines may have confirmed a further block. */
  private void doubtAbsences(Rows rows, Set<String> answered) {
    List<String> silent =
        MemberDuty.listed(rows).stream().filter(node -> !answered.contains(node)).toList();
    if (silent.size() > 1) {
      doubts.add(silent + " were members, and do not answer");
    }
  }

  private void jump(DraftRows rows, LongestChain found) {
    long heard =
        sightings.values().stream()
            .flatMap(shown -> shown.all().stream())
            .mapToLong(Sighting::position)
            .max()
            .orElse(0);
    long known = Math.max(Math.max(found.highest(), heard), head == null ? 0 : head.position());
    rows.moveTo(rows.at().jumpTo(Math.max(known, rows.at().position()) + JUMP));
  }

  private RebuildResult begin(DraftRows rows, LongestChain found, boolean forced, String source)
      throws IOException, InterruptedException {
    long position = rows.at().position() + 1;
    if (forced) {
      rows.write(Doubt::raise);
    }
    List<Row> changes =
        rows.read(
            all -> {
              var tx = new Transaction(all, position);
              HistoryTable.open(tx, context.tasks().random().nextLong());
              if (forced) {
                HistoryTable.force(tx);
              }
              return tx.changes();
            });
    int level = rows.read(HistoryTable::level);
    Snapshot base = rows.storeIn(context.archive(), level);
    chain.choose(
        context.archive().restart(found, base, level, BlockPayloads.of(changes).getFirst()));
    rows.install();
    String message =
        "The catalog was rebuilt from %s.%s"
            .formatted(
                source,
                forced
                    ? " Every batch is in doubt, and none passes until `cutcheck cluster rebuild"
                        + " --accept PREFIX`."
                    : "");
    LOG.warn(message);
    return new RebuildResult(true, position, message);
  }
}
