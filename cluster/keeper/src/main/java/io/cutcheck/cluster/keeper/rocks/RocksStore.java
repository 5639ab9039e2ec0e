package io.cutcheck.cluster.keeper.rocks;

import com.github.luben.zstd.Zstd;
import io.cutcheck.cluster.catalog.DamagedRows;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.rows.RowDatabase;
import io.cutcheck.cluster.keeper.rows.RowStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A folder with a numbered folder for each database. Its first use loads RocksDB's library. */
public final class RocksStore implements RowStore {
  private static final Logger LOG = LoggerFactory.getLogger(RocksStore.class);

  private final Path folder;
  private final ThreadFactory threads;
  private final AtomicLong highest = new AtomicLong();

  public RocksStore(Path folder, ThreadFactory threads) {
    this.threads = threads;
    this.folder = folder;
  }

  @Override
  public List<RowDatabase> recover() throws IOException {
    prepare();
    var found = new ArrayList<RowDatabase>();
    for (long number : numbers().reversed()) {
      Path database = folder.resolve(Long.toString(number));
      try {
        found.add(RocksDatabase.open(database, false, threads));
      } catch (DamagedRows e) {
        LOG.warn("the rows in {} are thrown away, and fetched again: {}", database, e.getMessage());
        RocksDatabase.delete(database);
      } catch (IOException e) {
        found.forEach(RowDatabase::close);
        throw e;
      }
    }
    return found;
  }

  @Override
  public RowDatabase create() throws IOException {
    prepare();
    long used = numbers().stream().max(Long::compare).orElse(0L);
    Path database = folder.resolve(Long.toString(highest.updateAndGet(n -> Math.max(n, used) + 1)));
    try {
      return RocksDatabase.open(database, true, threads);
    } catch (DamagedRows | IOException e) {
      RocksDatabase.delete(database);
      throw new Unavailable(e.getMessage(), e);
    }
  }

  private List<Long> numbers() throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries
          .map(entry -> entry.getFileName().toString())
          .filter(name -> name.matches("[1-9][0-9]{0,17}"))
          .map(Long::valueOf)
          .sorted()
          .toList();
    }
  }

  /**
   * Left alone, the library unpacks itself into the temporary folder, under a new name for every
   * process that is killed. That folder serves only if this one allows no programs.
   */
  private void prepare() throws IOException {
    Files.createDirectories(folder);
    bindZstd();
    try {
      try {
        NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
      } catch (UnsatisfiedLinkError noPrograms) {
        NativeLibraryLoader.getInstance().loadLibrary(null);
      }
      RocksDB.loadLibrary();
    } catch (LinkageError | RuntimeException e) {
      throw new IOException(
          "RocksDB can't be loaded from %s or the temporary folder (%s). One of them must be writable and allow programs"
              .formatted(folder, e.getMessage()),
          e);
    }
  }

  /**
   * On its first use zstd-jni looks its functions up, one by one, in any library that is loaded,
   * and RocksDB's exports another build of them. If that came in between, one build would be given
   * the other's structures, and crash the process. See journal/two-builds-of-zstd.md.
   */
  private static void bindZstd() {
    Zstd.compress(new byte[0]);
  }
}
