package io.cutcheck.cluster.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.Op;

/** The way in to all records. Reads may lag a little, unless they follow {@link #catchUp}. */
public final class Catalog {
  /** How often a writer reads and decides again, after losing a race, before it gives up. */
  public static final int ATTEMPTS = 20;

  private final Znodes znodes;
  private final Barrier barrier;
  private final Runs runs;
  private final Checks checks;
  private final Queues queues;
  private final Suites suites;
  private final Batches batches;
  private final ClusterClock clock;

  public Catalog(CuratorFramework curator) {
    znodes = new Znodes(curator);
    barrier = new Barrier(znodes);
    checks = new Checks(znodes);
    runs = new Runs(znodes, checks);
    queues = new Queues(znodes, curator);
    suites = new Suites(znodes);
    batches = new Batches(znodes);
    clock = new ClusterClock(znodes);
  }

  /** Lays out a new catalog if there is none, and returns the id that tells it from any other. */
  public String open() throws Unavailable {
    if (znodes.read(Layout.ID).isEmpty()) {
      var paths = new ArrayList<>(List.of(Layout.SUITES, Layout.RUNS, Layout.JOBS));
      paths.addAll(List.of(Layout.BATCHES, Layout.ALARMS, Layout.BARRIER));
      paths.addAll(Layout.runShards());
      var operations = new ArrayList<Op>();
      paths.forEach(path -> operations.add(znodes.create(path, null)));
      operations.add(znodes.create(Layout.CLOCK, 0L));
      operations.add(znodes.create(Layout.ID, UUID.randomUUID().toString()));
      znodes.commit(operations);
    }
    // These came later, so a catalog may have all the rest without them.
    layOut(Layout.FILED, Layout.filedShards());
    layOut(Layout.ASKED, Layout.askedClasses());
    return id();
  }

  private void layOut(String parent, List<String> children) throws Unavailable {
    if (znodes.read(parent).isEmpty()) {
      var paths = Stream.concat(Stream.of(parent), children.stream());
      znodes.commit(paths.map(path -> znodes.create(path, null)).toList());
    }
  }

  public String id() throws Unavailable {
    return znodes
        .read(Layout.ID)
        .orElseThrow(() -> new Unavailable("the catalog is not laid out"))
        .as(String.class);
  }

  /** After this, reads see everything that any node had committed before it was called. */
  public void catchUp() throws Unavailable {
    barrier.pass();
  }

  public Change change(RunEntry run) {
    return new Change(znodes, batches, run);
  }

  public Runs runs() {
    return runs;
  }

  public Checks checks() {
    return checks;
  }

  public Asked asked() {
    return new Asked(znodes);
  }

  public Queues queues() {
    return queues;
  }

  public Suites suites() {
    return suites;
  }

  public Batches batches() {
    return batches;
  }

  public ClusterClock clock() {
    return clock;
  }

  public static Unavailable contended(Object what) {
    return new Unavailable("too many others are changing " + what + " at once");
  }
}
