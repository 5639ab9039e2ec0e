package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunRecord;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.coordination.Member;
import io.cutcheck.cluster.peer.Peers;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's share of the store, put together. */
public final class ReplicatedStore {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicatedStore.class);
  private static final Duration WAIT_FOR_SOURCES = Duration.ofSeconds(15);
  private static final int FETCHED_AT_ONCE = 8;

  private final Catalog catalog;
  private final Peers peers;
  private final StoreSettings settings;
  private final ScratchFolder scratch;
  private final LocalReplicas disk;
  private final RepairQueue backlog = new RepairQueue();
  private final ReplicaFetcher copies;
  private final Replicator replicator;
  private final ReplicaRepair repair;
  private final RetentionPolicy retention;

  public ReplicatedStore(Path data, StoreSettings settings, Catalog catalog, Peers peers)
      throws IOException {
    this.catalog = catalog;
    this.peers = peers;
    this.settings = settings;
    scratch = new ScratchFolder(data.resolve("tmp"), settings.reserveBytes());
    disk = new LocalReplicas(data.resolve("store"));
    copies = new ReplicaFetcher(disk, scratch, peers);
    replicator = new Replicator(peers, copies, backlog, settings.copies());
    repair = new ReplicaRepair(catalog, peers, replicator, backlog, settings.repairAfter());
    retention = new RetentionPolicy(catalog, settings.retention());
  }

  public void start(String catalogId, BackgroundTasks chores) {
    var cleaner = new GarbageCollector(catalog, catalogId, disk, peers.self().id());
    new StoreMaintenance(catalog, peers, disk, backlog, repair, cleaner, retention, settings)
        .start(chores);
    chores.repeat(
        "clock",
        Duration.ofSeconds(1),
        () -> {
          if (peers.isSteward()) {
            retention.advance();
          }
        });
  }

  /**
   * Fetches the runs that this node should hold and doesn't, so that once it says it is ready the
   * next machine may be taken down. In a large cluster reading the whole catalog would cost too
   * much; there the nodes that share runs with this one send them when they see it join.
   */
  public void catchUp() throws IOException, InterruptedException {
    catalog.catchUp();
    if (peers.isLarge()) {
      return;
    }
    var owed = new ArrayList<String>();
    for (var some : catalog.runs().names().stream().gather(Gatherers.windowFixed(5000)).toList()) {
      for (RunEntry run : catalog.runs().readAll(some)) {
        int files = disk.files(run.name()).size();
        if (owes(run) || files > 0 && files <= run.checks()) {
          owed.add(run.name());
        }
      }
    }
    LOG.info("the disk has {} runs, and may lack files of {}", disk.runCount(), owed.size());
    owed.forEach(run -> backlog.lacking(run, WAIT_FOR_SOURCES));
    List<String> left = owed;
    long progressAt = System.nanoTime();
    while (!left.isEmpty() && System.nanoTime() - progressAt < WAIT_FOR_SOURCES.toNanos()) {
      int before = left.size();
      left =
          left.stream()
              .gather(Gatherers.mapConcurrent(FETCHED_AT_ONCE, this::fetch))
              .flatMap(Optional::stream)
              .toList();
      catalog.catchUp(); // Without the catalog, no progress says nothing about the sources.
      progressAt = left.size() < before ? System.nanoTime() : progressAt;
      Thread.sleep(left.isEmpty() ? 0 : 500);
    }
  }

  /** Mends the run, and returns it if this node still owes a copy. */
  private Optional<String> fetch(String run) {
    try {
      if (repair.mend(run) != ReplicaRepair.State.LACKING) {
        backlog.whole(run);
        return Optional.empty();
      }
      return owes(catalog.runs().read(run)) ? Optional.of(run) : Optional.empty();
    } catch (IOException e) {
      LOG.debug("can't fetch {} now", run, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return Optional.of(run);
  }

  private boolean owes(RunEntry run) {
    RunRecord record = run.record();
    if (!run.exists() || scratch.freeBytes() < record.trace().bytes()) {
      return false;
    }
    return record.holders().contains(peers.self().id())
        ? !disk.files(run.name()).contains(record.trace())
        : record.holders().size() < settings.copies();
  }

  /**
   * Stores a small file on a majority of the run's holders. A record may then name it, in a change
   * made from this same entry.
   */
  public Blob save(RunEntry run, byte[] bytes) throws IOException, InterruptedException {
    try (HashedFile spool = scratch.spool(new ByteArrayInputStream(bytes), bytes.length)) {
      disk.keep(run.name(), spool);
      secure(run, spool.blob(), true);
      return spool.blob();
    }
  }

  /**
   * Has a majority of the holders confirm the file. If too few are left, the next try finds more.
   */
  public void secure(RunEntry run, Blob file, boolean justKept)
      throws IOException, InterruptedException {
    try {
      replicator.spread(run, file, justKept);
    } catch (Unavailable e) {
      repair.mend(run.name());
      RunEntry now = catalog.runs().read(run.name());
      if (now.version() == run.version()) {
        throw e;
      }
      // The holders have changed, so a change from the old entry can't commit, and will be redone.
    }
  }

  /** Deletes a run, if there is one, and tells its holders so that the space comes back soon. */
  public void delete(String name) throws IOException {
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      catalog.catchUp();
      RunEntry run = catalog.runs().read(name);
      if (!run.exists()) {
        return;
      }
      if (catalog.runs().delete(run)) {
        LOG.info("{} is deleted", name);
        tidy(run);
        return;
      }
    }
    throw Catalog.contended(name);
  }

  /** Tells the run's holders that some of its files are no longer needed. */
  public void tidy(RunEntry run) {
    for (Member holder : peers.live(run.record().holders())) {
      peers.tell(holder, "/peer/review/" + run.name());
    }
  }

  /** Compares this node's files of the run with the catalog soon. */
  public void review(String run) {
    backlog.schedule(run, Duration.ZERO);
  }

  /** The runs, among those that concern this node, that may have too few copies. */
  public List<String> lackingRuns() {
    return backlog.lackingRuns();
  }

  public StoreSettings settings() {
    return settings;
  }

  public ScratchFolder scratch() {
    return scratch;
  }

  public LocalReplicas disk() {
    return disk;
  }

  public ReplicaFetcher copies() {
    return copies;
  }

  public Replicator replicator() {
    return replicator;
  }
}
