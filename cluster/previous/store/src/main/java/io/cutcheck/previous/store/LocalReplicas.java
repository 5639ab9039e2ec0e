package io.cutcheck.previous.store;

import static io.cutcheck.previous.store.DurableFiles.list;
import static io.cutcheck.previous.store.DurableFiles.sync;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copies, as {@code runs/RUN/HASH}. It knows only the files that it listed at start or
 * has written or read through since, so an old or empty disk never passes for a current one.
 */
public final class LocalReplicas {
  private static final Logger LOG = LoggerFactory.getLogger(LocalReplicas.class);

  private static final String CATALOG_MARK = "catalog-";

  /** Until then, a file that can't be read may well be sound. */
  private static final Duration UNREADABLE_FOR_GOOD = Duration.ofHours(1);

  private record Copy(String run, Blob file) {}

  /** A run's files, and when they were last promised to anyone. Replaced, never changed. */
  private record RunFiles(Set<Blob> files, long stamp, long touchedAtNanos) {}

  private final Clock clock;
  private final DiskActivity activity;
  private final Path root;
  private final Path runs;
  private final boolean ignoresCase;
  private final Map<String, RunFiles> byRun = new ConcurrentHashMap<>();
  private final Map<Copy, Long> unreadableSinceNanos = new ConcurrentHashMap<>();
  private final AtomicLong stamps = new AtomicLong();
  private final AtomicLong damaged = new AtomicLong();
  private volatile Consumer<String> onDamage = run -> {};

  LocalReplicas(Path root, DiskActivity activity, Clock clock) throws IOException {
    this.activity = activity;
    this.clock = clock;
    this.root = root;
    this.runs = Files.createDirectories(root.resolve("runs"));
    Path shouted = root.resolve("RUNS");
    ignoresCase = Files.exists(shouted) && Files.isSameFile(shouted, runs);
    sync(root);
    sync(root.toAbsolutePath().getParent());
    for (Path folder : list(runs)) {
      String run = folder.getFileName().toString();
      if (NameRule.isValid(run) && Files.isDirectory(folder)) {
        var files = new HashMap<Path, Blob>();
        for (Path file : list(folder)) {
          if (Blob.isHash(file.getFileName().toString())) {
            files.put(file, new Blob(file.getFileName().toString(), Files.size(file)));
          }
        }
        byRun.put(run, new RunFiles(Set.copyOf(files.values()), 0, clock.nanoTime()));
      }
    }
  }

  /**
   * The ids of the catalogs that these files belong to: one, unless a saved folder was copied into
   * this one. Each is a file's name, which no torn write harms.
   */
  List<String> catalogIds() throws IOException {
    var ids = new ArrayList<String>();
    for (Path file : list(root)) {
      String name = file.getFileName().toString();
      // Marks get deleted, and somebody's backup may have a name like theirs.
      if (name.matches(CATALOG_MARK + "[0-9a-f-]{36}")
          || name.startsWith(CATALOG_MARK) && Files.isRegularFile(file) && Files.size(file) == 0) {
        ids.add(name.substring(CATALOG_MARK.length()));
      }
    }
    return ids;
  }

  boolean belongsTo(Catalog catalog) throws IOException {
    return catalogIds().equals(List.of(catalog.id()));
  }

  /** Whether they belong to a catalog that this one does not succeed. */
  boolean isForeignTo(Catalog catalog) throws IOException {
    for (String bound : catalogIds()) {
      if (!catalog.succeeds(bound)) {
        return true;
      }
    }
    return false;
  }

  /** Ties the files to the catalog, unless they belong to one that it does not succeed. */
  void bindTo(Catalog catalog) throws IOException {
    String id = catalog.id();
    if (isForeignTo(catalog) && !byRun.isEmpty()) {
      throw new ForeignCatalog(
          root
              + " holds "
              + runCount()
              + " runs of another catalog than the one in ZooKeeper. Nothing is removed. If the"
              + " ZooKeeper servers' folders were lost, start all nodes and run \"cutcheck cluster"
              + " rebuild --server URL\". If this node has joined the wrong cluster, correct its"
              + " --keepers or --zookeeper");
    }
    mark(id);
  }

  synchronized void mark(String id) throws IOException {
    List<String> bound = catalogIds();
    if (!bound.contains(id)) {
      Files.createFile(root.resolve(CATALOG_MARK + id));
      sync(root);
    }
    for (String other : bound) {
      if (!other.equals(id)) {
        Files.delete(root.resolve(CATALOG_MARK + other));
      }
    }
    sync(root);
  }

  /**
   * Adds the scratch file, which its owner may then delete, and returns once file and folders are
   * synced.
   */
  public void keep(String run, HashedFile spool) throws IOException {
    activity.during(
        spool.blob().bytes(),
        () -> {
          link(run, spool);
          return null;
        });
  }

  private void link(String run, HashedFile spool) throws IOException {
    enter(run);
    // After a failed sync the kernel may drop the pages and report success the next time.
    try {
      sync(spool.file());
    } catch (IOException e) {
      spool.close();
      throw e;
    }
    Path file = path(run, spool.blob());
    Files.createDirectories(file.getParent());
    DurableFiles.link(spool.file(), file);
    syncFolders(file);
    ProtocolLog.synced(run, spool.blob());
    touch(run, spool.blob(), null);
    unreadableSinceNanos.remove(new Copy(run, spool.blob()));
  }

  /**
   * Whether the file is here. Clean-up that is under way will then leave it alone.
   *
   * @param thorough to read it through and sync it, as an acknowledgement requires
   */
  boolean confirm(String run, Blob blob, boolean thorough) throws IOException {
    return activity.during(blob.bytes(), () -> find(run, blob, thorough));
  }

  private boolean find(String run, Blob blob, boolean thorough) throws IOException {
    boolean known = enter(run).files().contains(blob);
    Path file = path(run, blob);
    if (known
        && !thorough
        && !unreadableSinceNanos.containsKey(new Copy(run, blob))
        && hasSize(file, blob)) {
      ProtocolLog.found(run, blob);
      return true;
    }
    // One that was disowned may be back, as when its volume was away for a while.
    if (known ? sound(run, blob).isEmpty() : !hasSize(file, blob) || !matches(file, blob)) {
      return false;
    }
    sync(file);
    syncFolders(file);
    ProtocolLog.synced(run, blob);
    if (!known) {
      touch(run, blob, null);
    }
    return true;
  }

  private static boolean hasSize(Path file, Blob blob) {
    try {
      return Files.size(file) == blob.bytes();
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean matches(Path file, Blob blob) {
    try {
      return Sha256.of(file).equals(blob);
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * The file, if it is here and matches its hash. One that is missing or differs is reported and
   * disowned. One that can't be read is reported too, but stays until another copy replaces it.
   */
  Optional<Path> sound(String run, Blob blob) {
    if (!files(run).contains(blob)) {
      return Optional.empty();
    }
    Path file = path(run, blob);
    var copy = new Copy(run, blob);
    String fault = "does not match its hash";
    try {
      if (Sha256.of(file).equals(blob)) {
        unreadableSinceNanos.remove(copy);
        return Optional.of(file);
      }
    } catch (NoSuchFileException e) {
      fault = "is missing";
    } catch (IOException e) {
      if (!Thread.currentThread().isInterrupted()
          && unreadableSinceNanos.putIfAbsent(copy, clock.nanoTime()) == null) {
        LOG.warn("{} can't be read now: {}", file, e.toString());
        onDamage.accept(run);
      }
      return Optional.empty();
    }
    unreadableSinceNanos.remove(copy);
    // Unlike a plain read, this waits for a clean-up that has just removed the file to say so.
    RunFiles now = byRun.computeIfPresent(run, (_, entry) -> entry);
    if (now != null && now.files().contains(blob)) {
      LOG.warn("{} {}; fetching another copy", file, fault);
      damaged.incrementAndGet();
      touch(run, null, blob);
      onDamage.accept(run);
    }
    return Optional.empty();
  }

  /** Whether the file is here and may be sound, though the last attempt to read it failed. */
  boolean isInDoubt(String run, Blob blob) {
    Long since = unreadableSinceNanos.get(new Copy(run, blob));
    return since != null && !clock.hasElapsed(UNREADABLE_FOR_GOOD, since);
  }

  /** Reads all the run's files through, and returns how many bytes that was. */
  public long scrub(String run) {
    Set<Blob> files = files(run);
    files.forEach(blob -> sound(run, blob));
    return files.stream().mapToLong(Blob::bytes).sum();
  }

  /** The file without a check, for a peer that will check it itself. */
  public Optional<Path> unchecked(String run, Blob blob) {
    return files(run).contains(blob) ? Optional.of(path(run, blob)) : Optional.empty();
  }

  /** Makes repair and clean-up look at the run, even if it has no file here. */
  void track(String run) {
    touch(run, null, null);
  }

  /** Changes whenever a file of the run is kept or confirmed. */
  long stamp(String run) {
    RunFiles entry = byRun.get(run);
    return entry == null ? -1 : entry.stamp();
  }

  boolean idleFor(String run, Duration time) {
    RunFiles entry = byRun.get(run);
    return entry == null || clock.nanoTime() - entry.touchedAtNanos() >= time.toNanos();
  }

  /** Also counts files that were found damaged, and are no longer among {@link #files}. */
  boolean hasFilesBesides(String run, Set<Blob> needed) throws IOException {
    return !needed.stream()
            .map(blob -> path(run, blob))
            .toList()
            .containsAll(list(runs.resolve(run)))
        || !needed.containsAll(files(run));
  }

  /** Removes all the run's files but these, unless its stamp has changed. */
  void retainOnly(String run, Set<Blob> needed, long stamp) {
    byRun.computeIfPresent(
        run,
        (_, entry) -> {
          if (entry.stamp() != stamp) {
            return entry;
          }
          entry.files().stream()
              .filter(blob -> !needed.contains(blob))
              .forEach(
                  blob -> {
                    ProtocolLog.removed(run, blob);
                    unreadableSinceNanos.remove(new Copy(run, blob));
                  });
          Path folder = runs.resolve(run);
          try {
            List<Path> spared = needed.stream().map(blob -> path(run, blob)).toList();
            for (Path file : Files.isDirectory(folder) ? list(folder) : List.<Path>of()) {
              if (!spared.contains(file)) {
                Files.delete(file);
              }
            }
            if (needed.isEmpty()) {
              Files.deleteIfExists(folder);
            }
          } catch (IOException e) {
            LOG.warn("can't clean {}: {}", folder, e.toString());
          }
          var left = Set.copyOf(entry.files().stream().filter(needed::contains).toList());
          return needed.isEmpty() ? null : new RunFiles(left, stamp, entry.touchedAtNanos());
        });
  }

  Path folder() {
    return runs;
  }

  public List<String> runs() {
    return byRun.keySet().stream().sorted().toList();
  }

  public int runCount() {
    return byRun.size();
  }

  public Set<Blob> files(String run) {
    RunFiles entry = byRun.get(run);
    return entry == null ? Set.of() : entry.files();
  }

  int readableFiles(String run) {
    return (int)
        files(run).stream()
            .filter(blob -> !unreadableSinceNanos.containsKey(new Copy(run, blob)))
            .count();
  }

  public long bytes() {
    return byRun.values().stream().flatMap(s -> s.files().stream()).mapToLong(Blob::bytes).sum();
  }

  /** How many bad copies were found since the start. */
  public long damaged() {
    return damaged.get();
  }

  void onDamage(Consumer<String> listener) {
    onDamage = listener;
  }

  /** Two runs must not share a folder, where each one's clean-up would take the other's files. */
  private RunFiles enter(String run) throws Unavailable {
    if (!ignoresCase) {
      return touch(run, null, null);
    }
    synchronized (byRun) {
      if (byRun.keySet().stream()
              .filter(other -> !other.equals(run) && other.equalsIgnoreCase(run))
              .findFirst()
              .orElse(null)
          instanceof String twin) {
        throw new Unavailable(
            "this node's disk ignores case, and has the run "
                + twin
                + "; give "
                + run
                + " another name");
      }
      return touch(run, null, null);
    }
  }

  private RunFiles touch(String run, Blob added, Blob removed) {
    return byRun.compute(
        run,
        (_, entry) -> {
          Blob replaced = added == null ? removed : added;
          Stream<Blob> old =
              (entry == null ? Stream.<Blob>empty() : entry.files().stream())
                  .filter(blob -> replaced == null || !blob.hash().equals(replaced.hash()));
          var files = Set.copyOf(Stream.concat(old, Stream.ofNullable(added)).toList());
          return new RunFiles(files, stamps.incrementAndGet(), clock.nanoTime());
        });
  }

  Path path(String run, Blob blob) {
    return runs.resolve(NameRule.require(run)).resolve(blob.hash());
  }

  private void syncFolders(Path file) throws IOException {
    sync(file.getParent());
    sync(runs);
  }
}
