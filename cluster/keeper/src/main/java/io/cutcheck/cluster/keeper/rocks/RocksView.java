package io.cutcheck.cluster.keeper.rocks;

import io.cutcheck.cluster.catalog.DamagedRows;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.keeper.rows.RowDatabase;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;

/** One of RocksDB's snapshots, for one thread. Every block that it reads has a checksum. */
final class RocksView implements RowDatabase.View {
  /** A lookup takes about as long as scanning so many. */
  private static final int ROWS_A_GET = 10;

  private final RocksDB db;
  private final TombstoneCompactor compactor;
  private final YieldPoint breather = new YieldPoint();
  private final Runnable whenClosed;
  private final Snapshot snapshot;
  private final ReadOptions reading;
  private boolean closed;

  RocksView(RocksDB db, TombstoneCompactor compactor, Runnable whenClosed) {
    this.compactor = compactor;
    this.db = db;
    this.whenClosed = whenClosed;
    snapshot = db.getSnapshot();
    reading = new ReadOptions().setSnapshot(snapshot);
  }

  @Override
  public byte[] get(Key key) {
    requireOpen();
    breather.after(ROWS_A_GET);
    try {
      return db.get(reading, key.bytes());
    } catch (RocksDBException e) {
      throw new DamagedRows(e.getMessage(), e);
    }
  }

  @Override
  public List<Row> scan(Key from, Key before, int limit) {
    requireOpen();
    var rows = new ArrayList<Row>();
    if (limit <= 0 || from.compareTo(before) >= 0) {
      return rows;
    }
    try {
      if (!scan(from, before, limit, TombstoneCompactor.MANY, rows)) {
        int found = rows.size();
        Key gap = found == 0 ? from : rows.getLast().key().successor();
        scan(gap, before, limit, 0, rows);
        compactor.request(gap, rows.size() > found ? rows.get(found).key() : before);
      }
    } catch (RocksDBException e) {
      throw new DamagedRows(e.getMessage(), e);
    }
    breather.after(rows.size());
    return rows;
  }

  /**
   * Adds to the rows, up to the limit.
   *
   * @param mostDeleted zero for any number
   * @return false if it has ended early, at more deleted rows in a row than that
   */
  private boolean scan(Key from, Key before, int limit, int mostDeleted, List<Row> rows)
      throws RocksDBException {
    try (var end = new Slice(before.bytes());
        var range = new ReadOptions(reading);
        RocksIterator cursor =
            db.newIterator(
                range.setIterateUpperBound(end).setMaxSkippableInternalKeys(mostDeleted))) {
      for (cursor.seek(from.bytes()); cursor.isValid(); cursor.next()) {
        rows.add(new Row(Key.wrap(cursor.key()), cursor.value()));
        if (rows.size() == limit) {
          break; // The step to the next row may pass many deleted ones.
        }
      }
      cursor.status();
      return true;
    } catch (RocksDBException e) {
      if (mostDeleted > 0
          && e.getStatus() != null
          && e.getStatus().getCode() == Status.Code.Incomplete) {
        return false;
      }
      throw e;
    }
  }

  private void requireOpen() {
    if (closed) {
      throw new IllegalStateException("rows were read after their request had ended");
    }
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      reading.close();
      db.releaseSnapshot(snapshot);
      whenClosed.run();
    }
  }
}
