package io.cutcheck.cluster.store.cleanup;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Tombstones;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.catalog.cluster.RebuildDoubt;
import io.cutcheck.cluster.catalog.file.DiscardCopies;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.run.LostLogs;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.store.FileName;
import java.util.List;

/**
 * One of the {@link UnreferencedFiles} whose writer never recorded it. It is written since the last
 * forced rebuild and holds no lost run, so no client was promised these very bytes. It is kept all
 * the same, until a client deletes one of its runs and the others are deleted or stored elsewhere.
 * If some are neither, they first get a pack of their own.
 */
public record Orphan(FileName file, List<Part> parts) {
  /**
   * @param logs null for a file in the run's own folder, which only the run's deletion ends
   */
  public record Part(String run, Blob logs) {}

  /** Picks the orphans from some strays. */
  public record Among(List<FileName> strays) implements Query<List<FileName>> {
    @Override
    public List<FileName> read(Rows rows) {
      return strays.stream().filter(file -> isOrphan(rows, file)).toList();
    }
  }

  /** Whether it may go. */
  public record IsDue(Orphan orphan) implements Query<Boolean> {
    @Override
    public Boolean read(Rows rows) {
      return orphan.isDue(rows);
    }
  }

  /** The names of its runs that have been deleted. */
  public record Deleted(Orphan orphan) implements Query<List<String>> {
    /** The format level from which every keeper knows this query. */
    static final int LEVEL = 4;

    @Override
    public List<String> read(Rows rows) {
      return orphan.parts.stream()
          .filter(part -> orphan.isDeleted(rows, part))
          .map(Part::run)
          .toList();
    }
  }

  /** Gives one holder's copy a removal row, if it still may go. */
  public record Discard(Orphan orphan, String holder) implements Command<Void> {
    @Override
    public Void apply(Transaction tx) {
      if (orphan.isDue(tx)) {
        var blob = new Blob(orphan.file.hash(), 0);
        new DiscardCopies(orphan.file.toString(), blob, List.of(holder)).apply(tx);
      }
      return null;
    }
  }

  private static boolean isOrphan(Rows rows, FileName file) {
    return !file.hasOlderForm()
        && file.stamp() >= HistoryTable.forcedAt(rows)
        && !RebuildDoubt.isOpen(rows)
        && !FileTable.FILES.has(rows, file.toString())
        && !new LostLogs.MayBeIn(file.toString()).read(rows);
  }

  private boolean isDue(Rows rows) {
    return isOrphan(rows, file)
        && parts.stream().anyMatch(part -> isDeleted(rows, part))
        && parts.stream().allMatch(part -> isDeleted(rows, part) || isStored(rows, part));
  }

  private boolean isDeleted(Rows rows, Part part) {
    return Tombstones.at(rows, RunTable.RUNS.key(part.run)) > file.stamp();
  }

  private static boolean isStored(Rows rows, Part part) {
    return RunTable.RUNS
        .get(rows, part.run)
        .filter(run -> !run.isLost() && run.logs().blob().equals(part.logs))
        .isPresent();
  }
}
