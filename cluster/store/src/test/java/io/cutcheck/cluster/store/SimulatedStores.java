package io.cutcheck.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.cluster.Tick;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.node.Join;
import io.cutcheck.cluster.catalog.node.NodeRow;
import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.DurableFiles;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.simulation.MemoryBucket;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.repair.Drains;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Real stores on simulated nodes, with disks and a bucket in memory. */
final class SimulatedStores implements AutoCloseable {
  static final Duration FORTNIGHT = Duration.ofDays(14);

  private static final Duration TICK = Duration.ofSeconds(5);

  /** Where the files are kept. */
  enum Medium {
    DISKS,
    BUCKET
  }

  /** A history on running stores. */
  interface Scenario {
    void play(SimulatedCluster cluster, SimulatedStores stores) throws Exception;
  }

  boolean isTicking = true;

  private final SimulatedCluster cluster;
  private final Medium medium;
  private final StoreSettings settings;
  private final FileSystem disks = Jimfs.newFileSystem(Configuration.unix());
  private final MemoryBucket bucket = new MemoryBucket(false);
  private final Map<String, List<Path>> folders = new HashMap<>();
  private final Map<String, RunStore> stores = new HashMap<>();
  private final Set<SimulatedNode> ready = new HashSet<>();
  private final Set<SimulatedNode> caughtUp = new HashSet<>();
  private final AtomicReference<InterceptedCatalog.Interceptor> interceptor =
      new AtomicReference<>(new InterceptedCatalog.Interceptor() {});
  private MemoryBucket.Gateway gateway = (_, _, _) -> {};
  private UnaryOperator<List<Bucket.ObjectInfo>> listings = listing -> listing;
  private int disksMade;

  SimulatedStores(SimulatedCluster cluster, Medium medium, int nodes, Duration retention)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    this.medium = medium;
    settings = new StoreSettings(3, retention, Duration.ofSeconds(10), 0);
    cluster
        .clients()
        .repeat(
            "ticks",
            TICK,
            () -> {
              if (isTicking) {
                catalog().execute(new Tick(TICK.toMillis()));
              }
            });
    for (int i = 0; i < nodes; i++) {
      start("n" + i);
    }
    awaitReady();
  }

  static void play(int histories, Medium medium, int nodes, Duration retention, Scenario scenario) {
    SimulatedCluster.playMany(
        histories,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, medium, nodes, retention)) {
            scenario.play(cluster, stores);
          }
        });
  }

  Medium medium() {
    return medium;
  }

  /** The catalog itself, without delays or faults. */
  MemoryCatalog catalog() {
    return cluster.keepers().catalog();
  }

  /** As the node's store sees it. */
  Catalog catalogOf(SimulatedNode node) {
    return new InterceptedCatalog(node.catalog(), interceptor);
  }

  void intercept(InterceptedCatalog.Interceptor calls) {
    interceptor.set(calls);
  }

  MemoryBucket bucket() {
    return bucket;
  }

  void routeBucketThrough(MemoryBucket.Gateway way) {
    gateway = way;
  }

  void misleadListings(UnaryOperator<List<Bucket.ObjectInfo>> change) {
    listings = change;
  }

  boolean isOpen() {
    return disks.isOpen();
  }

  /** The node's next process gets an empty disk. */
  void wipe(String id) {
    replaceDisk(id, disks.getPath("/disk-" + disksMade++));
  }

  /** The node's next process gets this one. */
  void replaceDisk(String id, Path data) {
    folders.computeIfAbsent(id, _ -> new ArrayList<>()).add(data);
  }

  /** As a snapshot of its volume would be. */
  Path copyDisk(String id) throws IOException {
    Path from = folders.get(id).getLast();
    Path copy = disks.getPath("/disk-" + disksMade++);
    try (Stream<Path> all = Files.walk(from)) {
      for (Path path : all.toList()) {
        Files.copy(path, copy.resolve(from.relativize(path)));
      }
    }
    return copy;
  }

  /** Starts or restarts the node's store, in the order in which a real node does. */
  void start(String id) throws IOException, InterruptedException {
    start(id, "", id, settings);
  }

  /** The same, in a place and with flags of its own. */
  void start(String id, String zone, String machine, StoreSettings flags)
      throws IOException, InterruptedException {
    SimulatedNode node = open(id, zone, machine, flags);
    RunStore store = of(node);
    node.tasks()
        .repeat(
            "opening",
            Duration.ofSeconds(1),
            () -> {
              if (!ready.contains(node)) {
                store.bind();
                store.start();
                ready.add(node);
              }
              if (!caughtUp.contains(node)) {
                store.catchUp();
                caughtUp.add(node);
              }
            });
  }

  /** A member that answers its peers, and has not come to hold its disk against the catalog. */
  SimulatedNode open(String id, String zone, String machine, StoreSettings flags)
      throws IOException, InterruptedException {
    if (!folders.containsKey(id)) {
      wipe(id);
    }
    SimulatedNode node = cluster.start(id, zone, machine);
    Bucket seen =
        new MisleadingBucket(
            bucket.through((verb, key, effect) -> gateway.pass(verb, key, effect)),
            listing -> listings.apply(listing));
    RunStore store =
        RunStore.open(
            folders.get(id).getLast(),
            flags,
            medium == Medium.BUCKET ? Optional.of(seen) : Optional.empty(),
            catalogOf(node),
            node.peers(),
            node.tasks());
    stores.put(id, store);
    node.serve(store.endpoints());
    Member self = node.peers().self();
    catalog()
        .execute(
            new Join(
                new NodeRow(
                    id,
                    self.incarnation(),
                    self.url(),
                    zone,
                    true,
                    0,
                    true,
                    false,
                    self.machine(),
                    self.address())));
    return node;
  }

  boolean isReady(SimulatedNode node) {
    return node.isRunning() && ready.contains(node);
  }

  void awaitReady() throws InterruptedException {
    while (!cluster.nodes().stream().allMatch(node -> node.isKilled() || isReady(node))) {
      sleep(1);
    }
  }

  void awaitCaughtUp(String id) throws InterruptedException {
    while (!caughtUp.contains(cluster.node(id))) {
      cluster.clock().sleep(Duration.ofMillis(1));
    }
  }

  void sleep(int seconds) throws InterruptedException {
    cluster.clock().sleep(Duration.ofSeconds(seconds));
  }

  RunClient upload(String name) throws InterruptedException {
    var run = new RunClient(cluster, this, name);
    run.upload();
    return run;
  }

  SimulatedNode anyNode() {
    return cluster.nodes().get(cluster.random().nextInt(cluster.nodes().size()));
  }

  RunStore of(SimulatedNode node) {
    return stores.get(node.id());
  }

  void drain(String... nodes) throws IOException, InterruptedException {
    SimulatedNode node = cluster.nodes().stream().filter(this::isReady).findFirst().orElseThrow();
    var drains = new Drains(node.catalog(), node.peers(), () -> 0);
    node.call(
        () -> {
          drains.start(Call.at(node.catalog().barrier()), List.of(nodes), of(node).copies());
          return null;
        });
  }

  List<FileRow> files() {
    return catalog().inspect(rows -> FileTable.FILES.values(rows).toList());
  }

  /** The runs that some node reports as lacking a copy. */
  List<String> lacking() {
    return cluster.nodes().stream()
        .filter(SimulatedNode::isRunning)
        .flatMap(node -> of(node).status().underReplicated().stream())
        .distinct()
        .toList();
  }

  /** The {@code store} folder of the node's present disk. */
  Path folderOf(String node) {
    return foldersOf(node).getLast();
  }

  /** Also those that it had before. */
  List<Path> foldersOf(String node) {
    return folders.get(node).stream().map(data -> data.resolve("store")).toList();
  }

  /** The files in the run's folder on that node's disk. */
  List<Path> filesOnDisk(SimulatedNode node, String run) throws IOException {
    return DurableFiles.list(folderOf(node.id()).resolve("runs/" + run));
  }

  /** The files under {@code runs} or {@code set-aside}, as paths from the {@code store} folder. */
  List<String> namesUnder(String node, String part) throws IOException {
    Path store = folderOf(node);
    if (medium == Medium.BUCKET) {
      return List.of();
    }
    try (Stream<Path> all = Files.walk(store.resolve(part))) {
      return all.filter(Files::isRegularFile).map(it -> store.relativize(it).toString()).toList();
    }
  }

  boolean hasSound(String node, FileRow file) throws IOException {
    Path path = folderOf(node).resolve(file.name());
    return Files.isRegularFile(path) && Sha256.of(path).equals(file.blob());
  }

  /** Each file has so many sound copies, and there is no other, nor anything left to remove. */
  void assertTidy(int copies) throws IOException {
    List<FileRow> files = files();
    for (SimulatedNode node : cluster.nodes()) {
      if (medium == Medium.DISKS && node.isRunning()) {
        var own = files.stream().filter(file -> file.replicas().contains(node.id()));
        assertThat(namesUnder(node.id(), "runs"))
            .as("the files on " + node.id())
            .containsExactlyInAnyOrderElementsOf(own.map(FileRow::name).toList());
        assertThat(catalog().<Boolean>inspect(rows -> FileTable.REMOVALS.hasAny(rows, node.id())))
            .isFalse();
      }
    }
    for (FileRow file : files) {
      assertThat(file.replicas()).as(file.name()).hasSize(medium == Medium.DISKS ? copies : 0);
      for (String node : file.replicas()) {
        assertThat(cluster.node(node).isRunning() && hasSound(node, file))
            .as(file + " on " + node)
            .isTrue();
      }
    }
    assertThat(lacking()).isEmpty();
  }

  /** The keys of runs' files. */
  List<String> objects() {
    return bucket.objects().keySet().stream().filter(key -> key.startsWith("runs/")).toList();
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
