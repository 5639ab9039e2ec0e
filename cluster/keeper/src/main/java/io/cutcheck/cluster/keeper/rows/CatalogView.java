package io.cutcheck.cluster.keeper.rows;

import io.cutcheck.cluster.archive.BlockId;
import io.cutcheck.cluster.archive.LogPosition;
import io.cutcheck.cluster.archive.Snapshot;
import io.cutcheck.cluster.archive.SnapshotFile;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.MemoryRows;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Predicate;

/**
 * The rows as of one confirmed block.
 *
 * @param at null in a cluster that has no block yet
 */
public record CatalogView(Rows rows, BlockId at) {
  public static final CatalogView BLANK = new CatalogView(new MemoryRows(), null);

  /** Null without a block. */
  public LogPosition logPosition() {
    return at == null || at.position() == 0
        ? null
        : new LogPosition(at.cluster(), at.position(), HistoryTable.openAt(rows, at.position()));
  }

  /** The same, without a search if the rows are still where they were seen, which may be null. */
  public LogPosition logPosition(LogPosition seen) {
    boolean same =
        seen != null
            && at != null
            && seen.cluster() == at.cluster()
            && seen.position() == at.position();
    return same ? seen : logPosition();
  }

  /** The block of the last forced rebuild, or null. */
  public LogPosition forced() {
    long position = HistoryTable.forcedAt(rows);
    return position == 0
        ? null
        : new LogPosition(at.cluster(), position, HistoryTable.openAt(rows, position));
  }

  /** Whether that block is one of this history's. */
  public boolean includes(LogPosition block) {
    return at != null
        && block.cluster() == at.cluster()
        && block.position() <= at.position()
        && HistoryTable.openAt(rows, block.position()) == block.open();
  }

  /** Whether this history has passed the position of that block, if any, without it. */
  public boolean hasSkipped(LogPosition block) {
    return block != null
        && block.position() <= at.position()
        && block.cluster() == at.cluster()
        && !includes(block);
  }

  /**
   * Whether nothing that the node has heard of is missing here, but for what belongs to another
   * cluster or was dropped by force.
   */
  public boolean accountsFor(LogPosition heard) {
    if (heard == null || at == null) {
      return heard == null;
    }
    return heard.cluster() != at.cluster()
        || includes(heard)
        || heard.position() < HistoryTable.forcedAt(rows);
  }

  /** Writes the rows with such keys as a snapshot's file. */
  public Snapshot writeTo(OutputStream file, Predicate<Key> wanted)
      throws IOException, InterruptedException {
    return SnapshotFile.write(
        file, at, HistoryTable.level(rows), out -> RowCodec.writeAll(rows, wanted, out));
  }
}
