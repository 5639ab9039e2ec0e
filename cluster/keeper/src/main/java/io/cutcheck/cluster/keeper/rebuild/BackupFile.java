package io.cutcheck.cluster.keeper.rebuild;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cutcheck.cluster.archive.BlockId;
import io.cutcheck.cluster.archive.DamagedData;
import io.cutcheck.cluster.archive.Snapshot;
import io.cutcheck.cluster.archive.SnapshotFile;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.MemoryRows;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.catalog.repair.RestoredVerdicts;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.keeper.rows.CatalogView;
import io.cutcheck.cluster.keeper.rows.DraftRows;
import io.cutcheck.cluster.keeper.rows.RowCodec;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** A backup is a snapshot without tokens and hooks, which are secrets and must not come back. */
public final class BackupFile {
  private static final List<String> SECRET_TABLES =
      List.of("token", "token-set", "hook", "hook-set", "outbox", "outbox-state");

  public static final String NOTHING_TO_BACK_UP =
      "this cluster has no catalog yet, so there is nothing to back up. If it has lost its disks,"
          + " restore it first";

  private BackupFile() {}

  /**
   * Reads the file through.
   *
   * @throws DamagedData if it is no backup, is damaged or cut short, or is of blank nodes
   */
  public static BackupSummary verify(InputStream file) throws IOException, InterruptedException {
    Key table = RunTable.RUNS.key();
    List<Key> kept = List.of(HistoryTable.opensKey(), Terms.key());
    var runs = new AtomicLong();
    var outline = new MemoryRows();
    RowCodec.PageReader reader =
        page -> {
          runs.addAndGet(page.stream().filter(row -> row.key().startsWith(table)).count());
          outline.apply(
              page.stream().filter(row -> kept.stream().anyMatch(row.key()::startsWith)).toList());
        };
    BlockId at;
    try {
      at = SnapshotFile.read(file, (_, in) -> RowCodec.readAll(in, reader)).at();
    } catch (DamagedData | EOFException e) {
      throw new DamagedData("this is not a whole backup of a catalog: " + e.getMessage());
    }
    if (at.position() == 0) {
      throw new DamagedData("this backup was made of blank nodes, and has no catalog");
    }
    return new BackupSummary(runs.get(), new CatalogView(outline, at));
  }

  public static BackupSummary verify(Path file) throws IOException, InterruptedException {
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      return verify(in);
    }
  }

  /** Whether a version before 3.0 has written it. Only that version can restore it. */
  public static boolean isOfOlderVersion(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return new String(in.readNBytes(256), ISO_8859_1).contains("cutcheck catalog backup 1");
    }
  }

  public static Snapshot write(CatalogView view, OutputStream file)
      throws IOException, InterruptedException {
    return view.writeTo(file, BackupFile::belongs);
  }

  private static boolean belongs(Key key) {
    return key.compareTo(Key.EMPTY.end()) < 0
        && key.parts().getFirst() instanceof String table
        && SECRET_TABLES.stream().noneMatch(table::startsWith);
  }

  /** Fills empty rows, and moves them to the backup's position. */
  static BlockId read(InputStream file, DraftRows rows) throws IOException {
    return rows.loadFile(file, BackupFile::belongs);
  }

  static void dropVerdicts(DraftRows rows) throws IOException, InterruptedException {
    var next = new AtomicReference<>(Optional.of(Key.EMPTY));
    while (next.get().isPresent()) {
      rows.write(tx -> next.set(RestoredVerdicts.drop(tx, next.get().orElseThrow())));
      Thread.yield();
    }
  }
}
