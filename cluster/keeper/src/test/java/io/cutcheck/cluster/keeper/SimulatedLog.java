package io.cutcheck.cluster.keeper;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.cutcheck.cluster.archive.BucketArchive;
import io.cutcheck.cluster.archive.DiskArchive;
import io.cutcheck.cluster.archive.Diverged;
import io.cutcheck.cluster.archive.LogArchive;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.FormatLevel;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.simulation.MemoryBucket;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The real log and archive on simulated nodes, whose disks outlast their processes. */
final class SimulatedLog {
  /** Where the archive is. */
  enum Home {
    DISKS,
    BUCKET,
    BUCKET_THAT_IGNORES_CONDITIONS
  }

  /** All that a node has stored. */
  record Disk(Path folder, MemoryRowStore rows) {}

  private static final Duration LONGEST_RECOVERY = Duration.ofMinutes(3);

  final SimulatedCluster cluster;
  final SimulatedArbiter arbiter;
  final Home home;
  final MemoryBucket bucket;
  final List<String> nodes = new ArrayList<>();
  final Map<String, Integer> levels = new HashMap<>();
  final Map<String, Optional<MemoryBucket>> otherStores = new HashMap<>();
  final Map<String, String> machines = new HashMap<>();
  final Map<String, String> zones = new HashMap<>();
  final Set<String> withoutBucket = new HashSet<>();
  final Map<String, Duration> bucketDelays = new HashMap<>();
  final Set<String> withHungPuts = new HashSet<>();
  final Map<String, List<String>> storeIds = new HashMap<>();
  Optional<Duration> putsAnsweredAfter = Optional.empty();
  InitialRows origin = InitialRows.NONE;
  Consumer<String> afterStart = _ -> {};
  Function<SimulatedNode, BackgroundTasks> tasksOf = SimulatedNode::tasks;
  boolean bySeats;
  int keeperCount = 3;
  private long inits;
  double latePuts;

  private final Set<PlantedBug> bugs;
  private final Map<String, Disk> disks = new HashMap<>();
  private final Map<String, CatalogService> services = new HashMap<>();

  SimulatedLog(SimulatedCluster cluster, int size, Home home, Set<PlantedBug> bugs) {
    this.cluster = cluster;
    this.home = home;
    this.bugs = bugs;
    arbiter = new SimulatedArbiter(cluster, bugs);
    bucket = new MemoryBucket(home != Home.BUCKET_THAT_IGNORES_CONDITIONS);
    IntStream.range(0, size).forEach(node -> nodes.add("n" + node));
    nodes.forEach(node -> disks.put(node, blankDisk()));
  }

  /** Those that run ZooKeeper, unless it is the operator's. */
  List<String> keepers() {
    return nodes.stream().limit(keeperCount).toList();
  }

  Disk blankDisk() {
    var rows = new MemoryRowStore(cluster.random());
    if (bugs.contains(PlantedBug.TORN_ROWS)) {
      rows.dropRows();
    }
    return new Disk(Jimfs.newFileSystem(Configuration.unix()).getPath("/data"), rows);
  }

  Disk disk(String node) {
    return disks.get(node);
  }

  /** As a snapshot of its volume would be. */
  Disk copyOfDisk(String node) throws IOException {
    return copy(disks.get(node));
  }

  private Disk copy(Disk disk) throws IOException {
    Path folder = blankDisk().folder();
    Folders.copy(disk.folder(), folder);
    return new Disk(folder, disk.rows().afterCrash());
  }

  /** For a node that is down. */
  void setDisk(String node, Disk disk) throws IOException {
    disks.put(node, copy(disk));
  }

  /** Gives a node that is down another id, as a new host name or port does. */
  void rename(String node, String id) {
    nodes.set(nodes.indexOf(node), id);
    disks.put(id, disks.remove(node));
  }

  void startAll() throws IOException, InterruptedException {
    for (String node : nodes) {
      if (cluster.node(node) == null || cluster.node(node).isKilled()) {
        start(node);
      }
    }
  }

  /** The first start. */
  void found() throws IOException, InterruptedException {
    startAll();
    init(nodes.getFirst());
  }

  /** As the command, which asks again until the cluster serves or is refused. */
  boolean init(String node) throws IOException, InterruptedException {
    return init(node, ++inits);
  }

  boolean init(String node, long nonce) throws IOException, InterruptedException {
    for (long start = cluster.clock().nanoTime(); ; ) {
      try {
        return cluster.node(node).call(() -> service(node).init(nonce));
      } catch (Unavailable e) {
        if (cluster.clock().hasElapsed(LONGEST_RECOVERY, start)) {
          throw e;
        }
      }
    }
  }

  void start(String id) throws IOException, InterruptedException {
    int level = levels.getOrDefault(id, FormatLevel.OLDEST_SERVED);
    boolean runsZooKeeper = !bySeats && keepers().contains(id);
    SimulatedNode node =
        cluster.start(
            new Member(
                id,
                0,
                URI.create("http://" + id),
                zones.getOrDefault(id, ""),
                runsZooKeeper,
                machines.getOrDefault(id, ""),
                "",
                level));
    Disk disk = disks.get(id);
    Path folder = disk.folder().resolve("archive");
    Optional<MemoryBucket> store =
        otherStores.getOrDefault(id, home == Home.DISKS ? Optional.empty() : Optional.of(bucket));
    LogArchive archive =
        store.isEmpty()
            ? withBugs(DiskArchive.open(folder, node.peers(), node.tasks()))
            : new BucketArchive(
                store.get().through((verb, _, effect) -> pass(node, verb, effect)),
                folder,
                node.tasks());
    var around =
        new CatalogService.Surroundings(
            arbiter.of(node),
            disk.rows(),
            archive,
            bySeats,
            SimulatedNode.SESSION_TIMEOUT,
            !bySeats && nodes.size() == 1,
            () -> storeIds.getOrDefault(id, List.of()));
    services.put(
        id, new CatalogService(disk.folder(), node.peers(), tasksOf.apply(node), origin, around));
    node.serve(services.get(id).endpoints());
    afterStart.accept(id);
  }

  /** The disk is as it was at this moment, whatever the dying threads do. */
  void kill(String node) throws IOException, InterruptedException {
    disks.put(node, copyOfDisk(node));
    cluster.node(node).kill();
  }

  private void pass(SimulatedNode node, String verb, Runnable effect)
      throws IOException, InterruptedException {
    sleepUpTo(Duration.ofMillis(15));
    if (bucketDelays.get(node.id()) instanceof Duration delay) {
      cluster.clock().sleep(delay);
    }
    if ("PUT".equals(verb) && withHungPuts.contains(node.id())) {
      cluster.clock().sleep(Duration.ofSeconds(30));
      throw new Unavailable("the bucket did not answer in time");
    }
    if (node.isKilled() || withoutBucket.contains(node.id())) {
      throw new Unavailable("the bucket does not answer");
    }
    if (!Set.of("GET", "LIST").contains(verb) && cluster.random().nextDouble() < latePuts) {
      cluster
          .clients()
          .once(
              "a late request",
              () -> {
                sleepUpTo(Duration.ofSeconds(60));
                effect.run();
              });
      throw new Unavailable("the bucket did not answer in time");
    }
    if ("PUT".equals(verb) && putsAnsweredAfter.isPresent()) {
      effect.run();
      cluster.clock().sleep(putsAnsweredAfter.get());
    }
  }

  private LogArchive withBugs(LogArchive archive) {
    boolean lags = bugs.contains(PlantedBug.ARCHIVE_LAGS);
    boolean deaf = bugs.contains(PlantedBug.NOBODY_IS_ASKED);
    if (!lags && !deaf) {
      return archive;
    }
    return (LogArchive)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {LogArchive.class},
            (_, method, arguments) -> {
              if (lags && "confirm".equals(method.getName()) && cluster.random().nextInt(4) > 0) {
                return Optional.empty();
              }
              try {
                return method.invoke(archive, arguments);
              } catch (InvocationTargetException e) {
                if (deaf && e.getCause() instanceof Diverged) {
                  return null;
                }
                throw e.getCause();
              }
            });
  }

  CatalogService service(String node) {
    return services.get(node);
  }

  <R> R execute(String node, Command<R> command) throws IOException, InterruptedException {
    Catalog catalog = service(node).catalog();
    return cluster.node(node).call(() -> catalog.execute(command));
  }

  <R> R read(String node, Query<R> query) throws IOException, InterruptedException {
    Catalog catalog = service(node).catalog();
    return cluster.node(node).call(() -> catalog.read(query));
  }

  RebuildResult rebuild(String node, boolean force, Optional<Path> backup)
      throws IOException, InterruptedException {
    CatalogService service = service(node);
    return cluster.node(node).call(() -> service.rebuild(new RebuildOptions(force, backup)));
  }

  /** Until every node answers a read, and the archive has all its copies. */
  void awaitWhole() throws InterruptedException {
    await("the cluster is whole", () -> nodes.stream().allMatch(this::isWhole));
  }

  private boolean isWhole(String node) {
    try {
      read(node, new Ledger.Last());
      return service(node).whyNotReady().isEmpty() && !service(node).status().underReplicated();
    } catch (IOException | InterruptedException e) {
      return false;
    }
  }

  boolean asksForRebuild(String node) {
    return service(node).whyNotReady().filter(why -> why.contains("cluster rebuild")).isPresent();
  }

  boolean asksForInit(String node) {
    return service(node).whyNotReady().filter(why -> why.contains("cluster init")).isPresent();
  }

  void await(String what, BooleanSupplier condition) throws InterruptedException {
    for (long start = cluster.clock().nanoTime(); !condition.getAsBoolean(); ) {
      if (cluster.clock().hasElapsed(LONGEST_RECOVERY, start)) {
        throw new AssertionError("it never came that " + what + ": " + describe());
      }
      cluster.clock().sleep(Duration.ofMillis(500));
    }
  }

  private String describe() {
    return nodes.stream()
        .map(node -> "\n" + node + " " + service(node).whyNotReady() + " " + service(node).status())
        .collect(Collectors.joining());
  }

  void sleepUpTo(Duration longest) throws InterruptedException {
    cluster.clock().sleep(Duration.ofNanos(cluster.random().nextLong(1, longest.toNanos())));
  }

  <T> T anyOf(List<T> choices) {
    return choices.get(cluster.random().nextInt(choices.size()));
  }
}
