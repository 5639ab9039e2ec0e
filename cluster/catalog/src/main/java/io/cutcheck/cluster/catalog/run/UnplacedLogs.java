package io.cutcheck.cluster.catalog.run;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.common.Blob;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The lost runs of which nothing tells where their logs lay. Only the hash and length of those are
 * left.
 */
public final class UnplacedLogs {
  private static final int PAGE = 2000;

  private record Entry(String run, long runId, Blob logs) {}

  /** By the logs' length and hash, and the run's id. */
  private static final Table<Entry> ENTRIES = new Table<>("lost-unplaced", Entry.class);

  /** A page of those that are small enough for a pack, after one or else from the first. */
  public record Packable(Blob after) implements Query<List<Blob>> {
    @Override
    public List<Blob> read(Rows rows) {
      return packable(rows, after).limit(PAGE).toList();
    }
  }

  /** Gives {@link LostLogs} their places in a pack that has turned up. */
  public record Locate(Blob file, List<FileSlice> slices) implements Command<Void> {
    @Override
    public Void apply(Transaction tx) {
      for (FileSlice slice : slices) {
        for (Entry entry : ENTRIES.values(tx, slice.blob().bytes(), slice.blob().hash()).toList()) {
          RunRow run = RunTable.find(tx, entry.run, entry.runId).orElseThrow();
          forget(tx, run);
          LostLogs.note(tx, new LostLogs.Place(run.name(), run.id(), slice, file));
        }
      }
      return null;
    }
  }

  private UnplacedLogs() {}

  /** Lists the run, if it is such a one. */
  public static void note(Transaction tx, RunRow run) {
    if (run.isLost() && !LostLogs.isPlaced(tx, run)) {
      ENTRIES.put(tx, new Entry(run.name(), run.id(), run.facts().tar()), keyOf(run));
    }
  }

  static boolean mayBeInAnyPack(Rows rows) {
    return packable(rows, null).findAny().isPresent();
  }

  /** The place of the run in whose folder the file lies, if it has the hash of that run's logs. */
  static Optional<LostLogs.Place> asAWhole(Rows rows, String file) {
    return RunTable.RUNS
        .get(rows, StoredFile.folderOf(file))
        .filter(run -> ENTRIES.has(rows, keyOf(run)))
        .filter(run -> file.startsWith(run.facts().tar().hash(), file.lastIndexOf('/') + 1))
        .map(
            run ->
                new LostLogs.Place(
                    run.name(),
                    run.id(),
                    new FileSlice(file, 0, run.facts().tar()),
                    run.facts().tar()));
  }

  static void forget(Transaction tx, RunRow run) {
    if (ENTRIES.has(tx, keyOf(run))) {
      ENTRIES.delete(tx, keyOf(run));
    }
  }

  private static Object[] keyOf(RunRow run) {
    return new Object[] {run.facts().tar().bytes(), run.facts().tar().hash(), run.id()};
  }

  private static Stream<Blob> packable(Rows rows, Blob after) {
    Key from = after == null ? ENTRIES.key() : ENTRIES.key(after.bytes(), after.hash()).end();
    return ENTRIES
        .between(rows, from, ENTRIES.key(StoredFile.MOST_BYTES_A_PART).end())
        .map(row -> row.value().logs);
  }
}
