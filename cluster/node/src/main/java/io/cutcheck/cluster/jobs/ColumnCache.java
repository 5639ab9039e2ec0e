package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.ScratchFolder;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.TraceFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Parsed runs on this node's disk, so that a new question on a stored run need not parse its logs
 * again. Nothing depends on these files: they lie in the scratch folder, which is emptied at start,
 * they give way when the disk runs short, and one that is damaged or missing is only a miss.
 */
public final class ColumnCache {
  private static final Logger LOG = LoggerFactory.getLogger(ColumnCache.class);
  private static final Duration CHECK_ROOM_EVERY = Duration.ofSeconds(1);
  private static final Duration CHECK_RUNS_EVERY = Duration.ofMinutes(5);
  private static final int RUNS_AT_ONCE = 500;

  /** A name can be used again after its run is deleted, so the logs' hash is part of the key. */
  private record CacheKey(String run, Blob logs) {
    static CacheKey of(RunEntry run) {
      return new CacheKey(run.name(), run.record().trace());
    }
  }

  private final ScratchFolder scratch;
  private final long capacityBytes;
  private final Catalog catalog;

  /** The oldest first. */
  private final LinkedHashMap<CacheKey, TraceFile> files = new LinkedHashMap<>();

  private long bytes;
  private long hits;

  /** A capacity of 0 turns the cache off. */
  public ColumnCache(ScratchFolder scratch, long capacityBytes, Catalog catalog) {
    this.catalog = catalog;
    this.scratch = scratch;
    this.capacityBytes = capacityBytes;
  }

  public boolean isOn() {
    return capacityBytes > 0;
  }

  /** Starts giving up files for a full disk, and for deleted runs. */
  public void start(BackgroundTasks tasks) {
    if (isOn()) {
      tasks.repeat("trimming cached columns", CHECK_ROOM_EVERY, this::trim);
      tasks.repeat("dropping deleted runs' columns", CHECK_RUNS_EVERY, this::dropDeleted);
    }
  }

  public synchronized long bytes() {
    return bytes;
  }

  /** How many runs were loaded from here since the start. */
  public synchronized long hits() {
    return hits;
  }

  Optional<Trace> load(RunEntry run) {
    TraceFile file = find(CacheKey.of(run));
    if (file == null) {
      return Optional.empty();
    }
    try {
      Trace trace = file.load();
      synchronized (this) {
        hits++;
      }
      return Optional.of(trace);
    } catch (IOException e) {
      LOG.info("parsing {} again, since its columns can't be loaded: {}", run.name(), e.toString());
      remove(CacheKey.of(run));
      return Optional.empty();
    }
  }

  /** Keeps a run that has just been uploaded, at the cost of the oldest if need be. */
  void addNew(RunEntry run, Trace trace) {
    if (isOn() && !isDiskShort()) {
      write(CacheKey.of(run), trace);
    }
  }

  /**
   * Keeps a stored run if there is surely room. If it displaced another, a batch that is larger
   * than the cache would displace each run just before its turn.
   */
  void addStored(RunEntry run, Trace trace) {
    if (bytes() + trace.memoryBytes() <= capacityBytes) {
      addNew(run, trace);
    }
  }

  private void write(CacheKey key, Trace trace) {
    Path path = scratch.newPath();
    boolean kept = false;
    try {
      kept = register(key, TraceFile.write(trace, path));
    } catch (IOException e) {
      LOG.info("can't keep the columns of {}: {}", key.run, e.toString());
    } finally {
      if (!kept) {
        delete(path);
      }
    }
    trim();
  }

  private void trim() {
    for (CacheKey key; (key = oldest()) != null && (bytes() > capacityBytes || isDiskShort()); ) {
      remove(key);
    }
  }

  /** Long before uploads would be refused. */
  private boolean isDiskShort() {
    return scratch.freeBytes() <= 2 * scratch.reserveBytes();
  }

  void dropDeleted() throws Unavailable {
    for (List<CacheKey> keys :
        keys().stream().gather(Gatherers.windowFixed(RUNS_AT_ONCE)).toList()) {
      List<RunEntry> runs = catalog.runs().readAll(keys.stream().map(CacheKey::run).toList());
      for (int i = 0; i < keys.size(); i++) {
        if (!runs.get(i).exists() || !CacheKey.of(runs.get(i)).equals(keys.get(i))) {
          remove(keys.get(i));
        }
      }
    }
  }

  private synchronized TraceFile find(CacheKey key) {
    return files.get(key);
  }

  private synchronized CacheKey oldest() {
    return files.isEmpty() ? null : files.firstEntry().getKey();
  }

  private synchronized List<CacheKey> keys() {
    return List.copyOf(files.keySet());
  }

  private synchronized boolean register(CacheKey key, TraceFile file) {
    boolean isNew = files.putIfAbsent(key, file) == null;
    bytes += isNew ? file.bytes() : 0;
    return isNew;
  }

  private void remove(CacheKey key) {
    TraceFile file;
    synchronized (this) {
      file = files.remove(key);
      bytes -= file == null ? 0 : file.bytes();
    }
    if (file != null) {
      delete(file.path());
    }
  }

  private static void delete(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LOG.warn("can't delete {}: {}", path, e.toString());
    }
  }
}
