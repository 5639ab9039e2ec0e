package io.cutcheck.cluster.keeper.rows;

import io.cutcheck.cluster.archive.BlockId;
import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.DamagedRows;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.NotServing;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A database and the blocks that have made it. One thread at a time may change it. Until it is
 * {@linkplain #keep kept} it has no position on disk, so a later process throws it away.
 */
public final class ReplayedRows {
  /** Beyond the keys of all tables, and so in no snapshot. */
  static final Key POSITION = Key.wrap(new byte[] {(byte) 0xff});

  /** Bounds the replay after a crash, however small the blocks are. */
  private static final int BLOCKS_A_FLUSH = 2048;

  private final RowDatabase database;
  private final int newestLevel;
  private final BlockPayloads payloads = new BlockPayloads();
  private volatile BlockId last;
  private BlockId whole;
  private boolean kept;

  private ReplayedRows(RowDatabase database, int newestLevel, BlockId last, boolean kept) {
    this.database = database;
    this.newestLevel = newestLevel;
    this.last = last;
    this.whole = last;
    this.kept = kept;
  }

  static ReplayedRows empty(RowStore store, int newestLevel, BlockId at) throws IOException {
    return new ReplayedRows(store.create(), newestLevel, at, false);
  }

  static Optional<ReplayedRows> recover(RowDatabase database, int newestLevel) {
    try (RowDatabase.View rows = database.view()) {
      return positionOf(rows).map(at -> new ReplayedRows(database, newestLevel, at, true));
    } catch (DamagedRows thrownAway) {
      return Optional.empty();
    }
  }

  public static Optional<BlockId> positionOf(Rows rows) {
    return Optional.ofNullable(rows.get(POSITION)).map(at -> CatalogCodec.read(at, BlockId.class));
  }

  RowDatabase database() {
    return database;
  }

  /** The newest block given, which may be in the middle of a command. */
  BlockId last() {
    return last;
  }

  /** Adds the rows of a snapshot or a backup. */
  void load(int level, InputStream in, Predicate<Key> wanted)
      throws IOException, InterruptedException {
    requireReadable(level);
    RowCodec.readAll(
        in, page -> database.write(page.stream().filter(row -> wanted.test(row.key())).toList()));
  }

  /** Returns the changes, unless the block leaves a command unfinished. */
  Optional<List<Row>> apply(LogBlock block) throws IOException {
    if (!block.previous().equals(last)) {
      throw new IllegalStateException(block + " does not follow " + last);
    }
    requireReadable(block.level());
    if (block.position() % BLOCKS_A_FLUSH == 0) {
      database.flush();
    }
    byte[] payload = block.payload();
    Optional<List<Row>> changes = payloads.completedBy(payload);
    if (changes.isPresent()) {
      var rows = new ArrayList<>(changes.get());
      if (kept) {
        rows.add(position(block.id()));
      }
      database.write(rows);
      whole = block.id();
    }
    payloads.pass(payload);
    last = block.id();
    return changes;
  }

  /** Makes the rows those of a new start, after which a command begins. */
  void moveTo(BlockId at) {
    last = at;
    whole = at;
  }

  /** Declares that the rows are the cluster's. */
  void keep() throws Unavailable {
    database.write(List.of(position(whole)));
    database.flush();
    kept = true;
  }

  private static Row position(BlockId at) {
    return new Row(POSITION, CatalogCodec.write(at));
  }

  private void requireReadable(int level) throws NotServing {
    if (level > newestLevel) {
      throw NotServing.tooOld(level, newestLevel);
    }
  }
}
