package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunManifest;
import io.cutcheck.cluster.catalog.SharedRecords;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.LoggerFactory;

/**
 * Puts a run's manifest on its replicas. One that misses it catches up in its anti-entropy scan.
 */
final class ManifestReplicator implements ManifestUpdater.Destination {
  static final String PATH = "/peer/manifests";
  static final String KNOWLEDGE_PATH = "/peer/knowledge/";
  static final String SHARED_PATH = "/peer/shared-records";
  private static final int MOST_PEERS_ASKED = 5;

  /** A replica that takes longer holds up no acknowledgement. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(1);

  private static final Duration SILENCE = Duration.ofSeconds(10);

  private final Catalog catalog;
  private final Peers peers;
  private final NodeDisk disk;
  private final GarbageCollector collector;
  private final BackgroundTasks tasks;
  private final ReentrantLock sharedLock = new ReentrantLock();

  ManifestReplicator(
      Catalog catalog,
      Peers peers,
      NodeDisk disk,
      GarbageCollector collector,
      BackgroundTasks tasks) {
    this.catalog = catalog;
    this.peers = peers;
    this.disk = disk;
    this.collector = collector;
    this.tasks = tasks;
  }

  @Override
  public void write(RunManifest manifest) throws IOException, InterruptedException {
    List<Member> others =
        peers.live(manifest.record().replicas()).stream()
            .filter(replica -> !peers.isSelf(replica.id()))
            .toList();
    var stored = new Semaphore(0);
    for (Member replica : others) {
      tasks.once(
          "a manifest",
          () -> {
            if (peers.post(replica, PATH, manifest, Boolean.class, SILENCE)) {
              stored.release();
            }
          });
    }
    // Together with this node's own copy, or else alone, they are a majority.
    int majority = manifest.record().replicas().size() / 2 + 1;
    int wanted = Math.min(others.size(), accept(manifest) ? majority - 1 : majority);
    tasks
        .clock()
        .<Boolean>await(LONGEST_WAIT, (time, unit) -> stored.tryAcquire(wanted, time, unit));
  }

  /** Stores it on this node, and says so, unless this node has nothing of the run. */
  boolean accept(RunManifest manifest) throws IOException {
    String run = manifest.run();
    ReentrantLock lock = disk.manifests().lock(run);
    lock.lock();
    try {
      if (disk.replicas().stamp(run) < 0) {
        return false;
      }
      if (!disk.manifests().replaceIfCovered(manifest)) {
        // Most likely it was overtaken on its way. If not, the run was deleted or the catalog
        // restored.
        catalog.catchUp();
        Optional<RunManifest> current = catalog.archive().manifest(run);
        if (current.isEmpty() || !disk.manifests().replaceIfCovered(current.get())) {
          collector.collect(run, false);
        }
      }
      return true;
    } finally {
      lock.unlock();
    }
  }

  /** What the manifests on this node and on the run's live replicas know. */
  StoredKnowledge knowledgeOf(RunEntry run) throws IOException {
    StoredKnowledge all = ownKnowledgeOf(run.name());
    List<String> replicas = run.record().replicas();
    if (peers.live(replicas).size() < replicas.size()) {
      // One that is gone for good must not keep the run from expiring.
      all = all.and(new StoredKnowledge(false, StoredKnowledge.unread(run).pinChanges()));
    }
    for (Member replica : peers.live(run.record().replicas())) {
      if (!peers.isSelf(replica.id())) {
        all = all.and(knowledgeOf(run, replica));
      }
    }
    return all;
  }

  private StoredKnowledge knowledgeOf(RunEntry run, Member replica) {
    try {
      // A silent replica must not hold up a scan once for each run.
      return peers.trusts(replica.id())
          ? peers.post(
              replica, KNOWLEDGE_PATH + run.name(), "", StoredKnowledge.class, Peers.POLL_TIMEOUT)
          : StoredKnowledge.unread(run);
    } catch (IOException silentOrOlder) {
      return StoredKnowledge.unread(run);
    }
  }

  StoredKnowledge ownKnowledgeOf(String run) throws IOException {
    return collector.knowledgeOf(run);
  }

  /** Brings this node's manifest of the run up to date. */
  void refresh(String run) throws IOException {
    if (catalog.archive().manifest(run).orElse(null) instanceof RunManifest manifest) {
      accept(manifest);
    }
  }

  @Override
  public void write(SharedRecords shared) throws IOException {
    store(shared);
  }

  /** False if this node's files belong to another catalog. */
  private boolean store(SharedRecords shared) throws IOException {
    boolean ours = disk.replicas().belongsTo(catalog);
    if (ours) {
      sharedLock.lock();
      try {
        Path file = disk.sharedRecords();
        DurableFiles.write(file, shared.replacing(DurableFiles.read(file, SharedRecords.class)));
      } finally {
        sharedLock.unlock();
      }
    }
    return ours;
  }

  /**
   * This node and one more copy all the shared records at once. The coordinators renew their copies
   * every minute.
   */
  @Override
  public void replicate(SharedRecords change) throws IOException {
    int copies = refreshShared() ? 1 : 0;
    int wanted = Math.min(2, peers.all().size());
    for (Member peer : peers.trustedFirst(peers.all()).stream().limit(MOST_PEERS_ASKED).toList()) {
      try {
        if (copies < wanted
            && !peers.isSelf(peer.id())
            && peers.post(peer, SHARED_PATH, "", Boolean.class, SILENCE)) {
          copies++;
        }
      } catch (IOException e) {
        LoggerFactory.getLogger(ManifestReplicator.class).debug("{} stored no copy", peer.id(), e);
      }
    }
    if (copies < wanted) {
      throw new Unavailable("too few nodes have stored one");
    }
  }

  /** Stores the catalog's shared records on this node, and says so. */
  boolean refreshShared() throws IOException {
    catalog.catchUp();
    return store(catalog.archive().sharedRecords());
  }

  @Override
  public boolean keepsSharedRecords() {
    return peers.isCoordinator() || Files.exists(disk.sharedRecords());
  }
}
