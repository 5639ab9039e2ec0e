package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.catalog.DamagedRows;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Row;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** One of RocksDB's snapshots, for one thread. Every block that it reads has a checksum. */
final class RocksView implements RowDatabase.View {
  private static final int LONG_PAGE = 1024;

  private final RocksDB db;
  private final Runnable whenClosed;
  private final Snapshot snapshot;
  private final ReadOptions reading;
  private boolean closed;

  RocksView(RocksDB db, Runnable whenClosed) {
    this.db = db;
    this.whenClosed = whenClosed;
    snapshot = db.getSnapshot();
    reading = new ReadOptions().setSnapshot(snapshot);
  }

  @Override
  public byte[] get(Key key) {
    requireOpen();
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
    try (var end = new Slice(before.bytes());
        var range = new ReadOptions(reading);
        RocksIterator cursor = db.newIterator(range.setIterateUpperBound(end))) {
      for (cursor.seek(from.bytes()); cursor.isValid(); cursor.next()) {
        rows.add(new Row(Key.wrap(cursor.key()), cursor.value()));
        if (rows.size() == limit) {
          break; // The step to the next row may pass many deleted ones.
        }
      }
      cursor.status();
      if (rows.size() >= LONG_PAGE) {
        Thread.yield(); // Nothing takes a core from a virtual thread, and this may be a long walk.
      }
      return rows;
    } catch (RocksDBException e) {
      throw new DamagedRows(e.getMessage(), e);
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
