package io.cutcheck.cluster.catalog.run;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.common.Blob;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Where the logs of the lost runs lay, so that a copy which turns up is known for theirs. Runs that
 * were lost before 3.1 begin as {@link UnplacedLogs}.
 */
public final class LostLogs {
  /** A lost run's part of a file, and the hash and size of that file. */
  public record Place(String run, long runId, FileSlice slice, Blob file) {}

  /** By the file's folder, and the run's id. */
  private static final Table<Place> PLACES = new Table<>("lost-logs", Place.class);

  /** Those folders, by the run's id. */
  private static final Table<String> FOLDERS = new Table<>("lost-folder", String.class);

  private LostLogs() {}

  /**
   * Whether a file that has no row may hold a lost run's logs, or {@link OversizedLogs}. That goes
   * by its folder, which a pack shares with its successors.
   */
  public record MayBeIn(String file) implements Query<Boolean> {
    @Override
    public Boolean read(Rows rows) {
      String folder = StoredFile.folderOf(file);
      return PLACES.hasAny(rows, folder)
          || OversizedLogs.areIn(rows, folder)
          || folder.startsWith(StoredFile.PACK) && UnplacedLogs.mayBeInAnyPack(rows)
          || RunTable.RUNS.get(rows, folder).filter(RunRow::isLost).isPresent();
    }
  }

  /** The hash and size of the file, if a sound copy of it would bring a run back. */
  public static Optional<Blob> missed(Rows rows, String file) {
    return in(rows, file).map(Place::file).findFirst();
  }

  public static Stream<Place> in(Rows rows, String file) {
    return Stream.concat(
        PLACES
            .values(rows, StoredFile.folderOf(file))
            .filter(place -> place.slice().file().equals(file)),
        UnplacedLogs.asAWhole(rows, file).stream());
  }

  static boolean isPlaced(Rows rows, RunRow run) {
    return FOLDERS.has(rows, run.id());
  }

  public static void note(Transaction tx, Place place) {
    String folder = StoredFile.folderOf(place.slice.file());
    PLACES.put(tx, place, folder, place.runId);
    FOLDERS.put(tx, folder, place.runId);
  }

  public static void forget(Transaction tx, RunRow run) {
    UnplacedLogs.forget(tx, run);
    if (FOLDERS.get(tx, run.id()).orElse(null) instanceof String folder) {
      PLACES.delete(tx, folder, run.id());
      FOLDERS.delete(tx, run.id());
    }
  }
}
