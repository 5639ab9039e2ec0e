package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.Unavailable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/**
 * Reads the records of checks, and keeps the alarms about them. Checks are written through a {@link
 * RunTransaction}.
 */
public final class CheckTable {
  private static final int MAX_ALARMS = 1000;
  private static final int RUNS_AT_ONCE = 500;

  private final Znodes znodes;
  private final Clock clock;
  private final Map<Semaphore, CheckId> waiters = new ConcurrentHashMap<>();

  /** One watcher for all, so that a wait that times out leaves nothing of its own behind. */
  private final Consumer<String> watcher = this::wake;

  CheckTable(Znodes znodes, Clock clock) {
    this.clock = clock;
    this.znodes = znodes;
  }

  public Optional<CheckEntry> read(CheckId id) throws Unavailable {
    return znodes.read(CatalogPaths.check(id)).map(znode -> entry(id, znode));
  }

  /** In the order given. */
  public List<Optional<CheckEntry>> readAll(List<CheckId> ids) throws Unavailable {
    List<Optional<Znode>> found = znodes.readAll(ids.stream().map(CatalogPaths::check).toList());
    var entries = new ArrayList<Optional<CheckEntry>>();
    for (int i = 0; i < ids.size(); i++) {
      CheckId id = ids.get(i);
      entries.add(found.get(i).map(znode -> entry(id, znode)));
    }
    return entries;
  }

  /** All of a run's checks and checkpoints. */
  public List<CheckEntry> of(String run) throws Unavailable {
    List<CheckId> ids =
        znodes.children(CatalogPaths.run(run)).stream()
            .sorted()
            .map(n -> new CheckId(run, n))
            .toList();
    return readAll(ids).stream().flatMap(Optional::stream).toList();
  }

  /** The suites that the run was asked. */
  public List<String> suitesOf(String run) throws Unavailable {
    return znodes.children(CatalogPaths.run(run)).stream().filter(NameRule::isValid).toList();
  }

  public List<CheckId> checkpointsOf(String run) throws Unavailable {
    return znodes.children(CatalogPaths.run(run)).stream()
        .sorted()
        .map(name -> new CheckId(run, name))
        .filter(id -> !id.isSuite() && !id.isAdHoc())
        .toList();
  }

  /** For each suite that any of these runs was asked, those that were. */
  public Map<String, List<String>> runsBySuite(List<String> runs) throws Unavailable {
    Map<String, List<String>> bySuite = new TreeMap<>();
    for (List<String> some : runs.stream().gather(Gatherers.windowFixed(RUNS_AT_ONCE)).toList()) {
      List<List<String>> checks =
          znodes.tree().childrenOfEach(some.stream().map(CatalogPaths::run).toList());
      for (int i = 0; i < some.size(); i++) {
        for (String suite : checks.get(i).stream().filter(NameRule::isValid).toList()) {
          bySuite.computeIfAbsent(suite, _ -> new ArrayList<>()).add(some.get(i));
        }
      }
    }
    return bySuite;
  }

  public int count(String run) throws Unavailable {
    return znodes.countChildren(CatalogPaths.run(run));
  }

  /** The record once it differs from the one seen, or as it is when the time is up. */
  public Optional<CheckEntry> awaitChange(CheckEntry seen, Duration limit)
      throws Unavailable, InterruptedException {
    var changed = new Semaphore(0);
    waiters.put(changed, seen.id());
    try {
      Optional<CheckEntry> now =
          znodes
              .tree()
              .readAndWatch(CatalogPaths.check(seen.id()), watcher)
              .map(znode -> entry(seen.id(), znode));
      boolean same = now.equals(Optional.of(seen));
      return same && clock.<Boolean>await(limit, changed::tryAcquire) ? read(seen.id()) : now;
    } finally {
      waiters.remove(changed);
    }
  }

  private void wake(String path) {
    waiters.forEach(
        (waiter, id) -> {
          if (path == null || path.contains(CatalogPaths.run(id.run()) + "/")) {
            waiter.release();
          }
        });
  }

  /** Records, for an operator to see, that two results of one check differed. */
  public void raiseAlarm(CheckId id, String message) throws Unavailable {
    if (znodes.countChildren(CatalogPaths.ALARMS) < MAX_ALARMS) {
      znodes.commit(znodes.create(CatalogPaths.ALARMS + "/" + id, message));
    }
  }

  public List<String> alarms() throws Unavailable {
    var paths =
        znodes.children(CatalogPaths.ALARMS).stream()
            .sorted()
            .map(n -> CatalogPaths.ALARMS + "/" + n);
    return znodes.readAll(paths.toList()).stream()
        .flatMap(Optional::stream)
        .map(znode -> znode.as(String.class))
        .toList();
  }

  private static CheckEntry entry(CheckId id, Znode znode) {
    return new CheckEntry(id, znode.as(CheckRecord.class), znode.version(), znode.data().length);
  }
}
