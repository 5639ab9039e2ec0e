package io.cutcheck.cluster.keeper.rocks;

import io.cutcheck.cluster.catalog.Key;
import java.time.Duration;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts a range in which a scan has passed many deleted rows, as at the start of a queue.
 * RocksDB can do that for every file with many, but a deleted batch then has the table of all runs
 * written again and again, though nobody scans it (journal/six-million.md).
 */
final class TombstoneCompactor {
  /** A scan passes so many in about two milliseconds. */
  static final int MANY = 20_000;

  private static final Logger LOG = LoggerFactory.getLogger(TombstoneCompactor.class);

  /** Deleted rows stay for as long as an older view is open, and it is no use trying at once. */
  private static final Duration REST = Duration.ofSeconds(20);

  private final RocksDB db;
  private final ThreadFactory threads;
  private Thread worker;

  TombstoneCompactor(RocksDB db, ThreadFactory threads) {
    this.threads = threads;
    this.db = db;
  }

  /** Returns at once. While it is busy or resting it does nothing: a later scan will ask again. */
  synchronized void request(Key from, Key to) {
    if (worker == null || !worker.isAlive()) {
      worker = threads.newThread(() -> compact(from, to));
      worker.start();
    }
  }

  private void compact(Key from, Key to) {
    try (var options = new CompactRangeOptions()) {
      db.compactRange(null, from.bytes(), to.bytes(), options.setExclusiveManualCompaction(false));
    } catch (RocksDBException e) {
      LOG.debug("deleted rows stay for now", e);
    }
    LockSupport.parkNanos(REST.toNanos());
  }

  /** Comes after the last view's end. Once it returns, the database may be closed. */
  synchronized void stop() {
    if (worker != null) {
      db.cancelAllBackgroundWork(false);
      worker.interrupt();
      while (worker.isAlive()) {
        LockSupport.parkNanos(1_000_000);
      }
    }
  }
}
