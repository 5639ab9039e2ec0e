package io.cutcheck.previous.store;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.ReplicaFetcher.Hold;
import io.cutcheck.previous.store.bucket.BucketStore;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Real stores on simulated nodes, with disks in memory. */
final class SimulatedStores implements AutoCloseable {
  private final SimulatedCluster cluster;
  private final StoreSettings settings;
  private final FileSystem disks = Jimfs.newFileSystem(Configuration.unix());
  private final Map<String, Path> folders = new HashMap<>();
  private final Map<String, RunStore> stores = new HashMap<>();
  private final Map<String, CatalogRebuilder> rebuilders = new HashMap<>();
  private final Map<SimulatedNode, Long> boundInSession = new HashMap<>();
  private final SimulatedBucket bucket;
  private int disksMade;
  private HoldObserver afterHold = (_, _) -> {};

  /** Runs on a node that has served a peer's request to hold files, before it answers. */
  interface HoldObserver {
    void served(String node, Hold request) throws IOException, InterruptedException;
  }

  /** Where the files are kept. */
  enum Medium {
    DISKS,
    BUCKET
  }

  SimulatedStores(SimulatedCluster cluster, Medium medium, int nodes, Duration retention)
      throws IOException, InterruptedException {
    this(cluster, medium == Medium.BUCKET ? new SimulatedBucket(cluster) : null, nodes, retention);
    awaitReady();
  }

  /** Does not wait for the nodes, since the bucket may be another cluster's. Null means disks. */
  SimulatedStores(SimulatedCluster cluster, SimulatedBucket bucket, int nodes, Duration retention)
      throws IOException, InterruptedException {
    this.bucket = bucket;
    this.cluster = cluster;
    this.settings = new StoreSettings(3, retention, Duration.ofSeconds(10), 0);
    for (int i = 0; i < nodes; i++) {
      wipe("n" + i);
      start("n" + i);
    }
  }

  /** The node's next process gets an empty disk. */
  void wipe(String id) {
    folders.put(id, disks.getPath("/disk-" + disksMade++));
  }

  /** The second node's next process gets the first one's disk. */
  void moveDisk(String from, String to) {
    folders.put(to, folders.remove(from));
  }

  /** Starts or restarts the node's store, in the order in which a real node does. */
  void start(String id) throws IOException, InterruptedException {
    start(id, bucket, true);
  }

  /**
   * @param bucket the one that this node reaches
   * @param finishes false if the node is to get stuck between binding its store and starting it
   */
  void start(String id, SimulatedBucket bucket, boolean finishes)
      throws IOException, InterruptedException {
    start(id, "", id, settings, bucket, finishes);
  }

  /** The same, in a place and with flags of its own. */
  void start(String id, String zone, String machine, StoreSettings settings)
      throws IOException, InterruptedException {
    start(id, zone, machine, settings, bucket, true);
  }

  /** A member that answers its peers, and has not come to hold its disk against the catalog. */
  void startWithoutBinding(String id) throws IOException, InterruptedException {
    SimulatedNode node = cluster.start(id, "", id);
    node.serve(
        new ReplicatedStore(folders.get(id), settings, node.catalog(), node.peers(), node.tasks())
            .endpoints());
  }

  private void start(
      String id,
      String zone,
      String machine,
      StoreSettings settings,
      SimulatedBucket bucket,
      boolean finishes)
      throws IOException, InterruptedException {
    if (!folders.containsKey(id)) {
      wipe(id);
    }
    SimulatedNode node = cluster.start(id, zone, machine);
    RunStore store =
        bucket != null
            ? new BucketStore(
                bucket.seenBy(node),
                folders.get(id),
                settings,
                node.catalog(),
                node.peers(),
                node.tasks())
            : new ReplicatedStore(
                folders.get(id), settings, node.catalog(), node.peers(), node.tasks());
    var rebuilder =
        new CatalogRebuilder(
            node.catalog(), node.peers(), store.rebuildSource(), (_, _, _) -> Optional.empty());
    stores.put(id, store);
    rebuilders.put(id, rebuilder);
    node.serve(store.endpoints().stream().map(endpoint -> observed(id, endpoint)).toList());
    node.serve(
        List.of(rebuilder.endpoint(), rebuilder.notesEndpoint(), rebuilder.deletionsEndpoint()));
    node.tasks()
        .repeat(
            "bind",
            Duration.ofSeconds(1),
            () -> {
              long session = node.peers().self().incarnation();
              if (!Objects.equals(boundInSession.get(node), session) || !store.isBound()) {
                node.catalog().open();
                store.bind();
                if (boundInSession.put(node, session) == null && finishes) {
                  store.start();
                }
              }
            });
  }

  void afterHold(HoldObserver observer) {
    afterHold = observer;
  }

  private PeerEndpoint observed(String id, PeerEndpoint endpoint) {
    if (!endpoint.pattern().equals("/peer/hold")) {
      return endpoint;
    }
    return PeerEndpoint.post(
        endpoint.pattern(),
        call -> {
          Object answer = endpoint.handler().handle(call);
          afterHold.served(id, call.json(Hold.class, Integer.MAX_VALUE));
          return answer;
        });
  }

  boolean isReady(SimulatedNode node) {
    return node.isRunning()
        && Objects.equals(boundInSession.get(node), node.peers().self().incarnation());
  }

  void awaitReady() throws InterruptedException {
    while (!cluster.nodes().stream().allMatch(node -> node.isKilled() || isReady(node))) {
      cluster.clock().sleep(Duration.ofSeconds(1));
    }
  }

  SimulatedNode anyNode() {
    return cluster.nodes().get(cluster.random().nextInt(cluster.nodes().size()));
  }

  RunStore of(SimulatedNode node) {
    return stores.get(node.id());
  }

  Optional<SimulatedBucket> bucket() {
    return Optional.ofNullable(bucket);
  }

  NodeDisk diskOf(SimulatedNode node) {
    return ((ReplicatedStore) of(node)).folders();
  }

  RebuildReport rebuild() throws IOException, InterruptedException {
    return rebuild(Optional.empty());
  }

  RebuildReport rebuild(Optional<CatalogBackup> backup) throws IOException, InterruptedException {
    return rebuild(anyNode(), backup, false);
  }

  RebuildReport rebuild(SimulatedNode node, Optional<CatalogBackup> backup, boolean force)
      throws IOException, InterruptedException {
    return node.call(() -> rebuilders.get(node.id()).rebuild(backup, force));
  }

  /** The names of the files in the run's folder on that node's disk. */
  List<String> filesOnDisk(SimulatedNode node, String run) throws IOException {
    return DurableFiles.list(folders.get(node.id()).resolve("store/runs/" + run)).stream()
        .map(file -> file.getFileName().toString())
        .toList();
  }

  Path folderOf(SimulatedNode node) {
    return folders.get(node.id()).resolve("store");
  }

  Path folderOf(SimulatedNode node, String run) {
    return folders.get(node.id()).resolve("store/runs/" + run);
  }

  void damage(SimulatedNode node, String run) throws IOException {
    for (Path file : DurableFiles.list(folders.get(node.id()).resolve("store/runs/" + run))) {
      Files.delete(file);
      Files.write(file, new byte[] {1});
    }
  }

  @Override
  public void close() throws IOException {
    try {
      for (SimulatedNode node : cluster.nodes()) {
        node.kill();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    disks.close();
  }
}
