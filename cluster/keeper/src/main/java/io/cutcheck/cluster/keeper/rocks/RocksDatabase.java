package io.cutcheck.cluster.keeper.rocks;

import io.cutcheck.cluster.catalog.DamagedRows;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.rows.RowDatabase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rows in RocksDB, with no write-ahead log: the archive is one. A crash goes back to the last
 * flush. Using a closed RocksDB would crash the process, so the last of its users closes it.
 */
final class RocksDatabase implements RowDatabase {
  private static final Logger LOG = LoggerFactory.getLogger(RocksDatabase.class);

  private final Path folder;
  private final Options options;
  private final RocksDB db;
  private final TombstoneCompactor compactor;
  private final YieldPoint writing = new YieldPoint();
  private final AtomicInteger users = new AtomicInteger(1);
  private final AtomicBoolean closed = new AtomicBoolean();
  private volatile boolean discarded;

  private RocksDatabase(Path folder, Options options, RocksDB db, ThreadFactory threads) {
    this.folder = folder;
    this.options = options;
    this.db = db;
    compactor = new TombstoneCompactor(db, threads);
  }

  static RocksDatabase open(Path folder, boolean create, ThreadFactory threads) throws Unavailable {
    Options options = RocksTuning.options().setCreateIfMissing(create);
    try {
      return new RocksDatabase(folder, options, RocksDB.open(options, folder.toString()), threads);
    } catch (RocksDBException e) {
      options.close();
      throw fullDiskOrElseDamage(folder, e);
    }
  }

  @Override
  public void write(List<Row> changes) throws Unavailable {
    use();
    try (var batch = new WriteBatch();
        var unlogged = new WriteOptions()) {
      for (Row change : changes) {
        if (change.value() == null) {
          batch.delete(change.key().bytes());
        } else {
          batch.put(change.key().bytes(), change.value());
        }
      }
      db.write(unlogged.setDisableWAL(true), batch);
      writing.after(changes.size());
    } catch (RocksDBException e) {
      throw fullDiskOrElseDamage(folder, e);
    } finally {
      release();
    }
  }

  @Override
  public void flush() throws Unavailable {
    use();
    try (var flush = new FlushOptions()) {
      db.flush(flush.setWaitForFlush(false).setAllowWriteStall(true));
    } catch (RocksDBException e) {
      throw fullDiskOrElseDamage(folder, e);
    } finally {
      release();
    }
  }

  @Override
  public View view() {
    use();
    return new RocksView(db, compactor, this::release);
  }

  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      release();
    }
  }

  @Override
  public void discard() {
    discarded = true;
    close();
  }

  private void use() {
    if (users.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
      throw new DamagedRows("the rows in " + folder + " have been closed", null);
    }
  }

  private void release() {
    if (users.decrementAndGet() == 0) {
      compactor.stop();
      db.close();
      options.close();
      if (discarded) {
        delete(folder);
      }
    }
  }

  /** What is left after a failure does not open, and the next process tries again. */
  static void delete(Path folder) {
    try {
      Files.deleteIfExists(folder.resolve("CURRENT"));
      try (Stream<Path> files = Files.walk(folder)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("{} can't be removed: {}", folder, e.toString());
    }
  }

  private static Unavailable fullDiskOrElseDamage(Path folder, RocksDBException e) {
    if (e.getStatus() == null || e.getStatus().getSubCode() != Status.SubCode.NoSpace) {
      throw new DamagedRows(folder + ": " + e.getMessage(), e);
    }
    return new Unavailable("the disk of " + folder + " is full", e);
  }
}
