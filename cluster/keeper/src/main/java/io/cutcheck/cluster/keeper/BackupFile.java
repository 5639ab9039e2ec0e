package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.Snapshot;
import io.cutcheck.cluster.archive.SnapshotFile;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.batch.RestoredVerdicts;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** A backup is a snapshot without tokens and hooks, which are secrets and must not come back. */
public final class BackupFile {
  private static final List<String> SECRET_TABLES = List.of("token", "hook", "outbox");

  private BackupFile() {}

  /**
   * Reads the file through, and returns how many runs it has.
   *
   * @throws IOException if it is no backup, or is damaged or cut short
   */
  public static long verify(InputStream file) throws IOException, InterruptedException {
    Key table = RunTable.RUNS.key();
    var runs = new AtomicLong();
    RowCodec.PageReader counter =
        page -> runs.addAndGet(page.stream().filter(row -> row.key().startsWith(table)).count());
    SnapshotFile.read(file, (_, in) -> RowCodec.readAll(in, counter));
    return runs.get();
  }

  static Snapshot write(CatalogView view, OutputStream file)
      throws IOException, InterruptedException {
    return SnapshotFile.write(
        file,
        view.at(),
        HistoryTable.level(view.rows()),
        out -> RowCodec.writeAll(view.rows(), BackupFile::belongs, out));
  }

  private static boolean belongs(Key key) {
    return key.compareTo(Key.EMPTY.end()) < 0
        && key.parts().getFirst() instanceof String table
        && SECRET_TABLES.stream().noneMatch(table::startsWith);
  }

  /** Fills empty rows, and moves them to the backup's position. */
  static void read(InputStream file, DraftRows rows) throws IOException, InterruptedException {
    Snapshot whole =
        SnapshotFile.read(file, (level, in) -> rows.load(level, in, BackupFile::belongs));
    rows.moveTo(whole.at());
  }

  static void dropVerdicts(DraftRows rows) throws IOException, InterruptedException {
    var next = new AtomicReference<>(Optional.of(Key.EMPTY));
    while (next.get().isPresent()) {
      rows.write(tx -> next.set(RestoredVerdicts.drop(tx, next.get().orElseThrow())));
      Thread.yield();
    }
  }
}
