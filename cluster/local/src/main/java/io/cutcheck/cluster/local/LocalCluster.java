package io.cutcheck.cluster.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.security.Credentials;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A cluster on this machine, as its folder's cluster.json describes it.
 *
 * @param keeperPort the first of the ZooKeeper servers' ports, which stay the same for the
 *     cluster's life
 * @param credentials their folder, or null
 * @param flags the user's flags with which the nodes last came up. Null in a file of 3.0 or before
 * @param unfounded whether every {@code up} has failed so far, so that blank nodes have lost
 *     nothing
 */
public record LocalCluster(
    List<LocalNode> nodes,
    List<LocalNode> workers,
    int keeperPort,
    String credentials,
    List<String> flags,
    boolean unfounded) {
  private static final String FILE = "cluster.json";
  private static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
  private static final Duration START_LIMIT = Duration.ofMinutes(3);
  private static final Duration START_LIMIT_A_NODE = Duration.ofSeconds(5);
  private static final Duration STOP_LIMIT = Duration.ofSeconds(10);
  private static final Duration POLL = Duration.ofMillis(100);

  public LocalCluster {
    nodes = List.copyOf(nodes);
    workers = workers == null ? List.of() : List.copyOf(workers);
  }

  public static boolean existsIn(Path folder) {
    return Files.exists(folder.resolve(FILE));
  }

  public static LocalCluster read(Path folder) throws IOException {
    return JSON.readValue(Files.readAllBytes(folder.resolve(FILE)), LocalCluster.class);
  }

  /**
   * Starts the nodes that aren't running, and returns once each is ready or {@linkplain
   * #whyAwaitsOperator awaits an operator}. Only a new folder's cluster is founded. One that holds
   * a cluster keeps its data and its ZooKeeper servers, and may be given more nodes.
   */
  public static LocalCluster up(ClusterSpec plan) throws IOException, InterruptedException {
    Path secrets = credentialsIn(Files.createDirectories(plan.folder()));
    if (plan.secure() && !Files.exists(secrets)) {
      Credentials.create(secrets, List.of());
    }
    if (plan.secure() && plan.workers() > 0) {
      Credentials.addWorkerToken(secrets);
    }
    FurtherFlags earlier =
        existsIn(plan.folder()) ? read(plan.folder()).keptFlags() : FurtherFlags.of(List.of());
    boolean isNew = !existsIn(plan.folder()) || read(plan.folder()).unfounded;
    NodeCommandLines commands = commandsFor(plan, earlier.with(plan.nodeArguments()));
    List<LocalNode> nodes = new ArrayList<>();
    try (var started = new StartedNodes()) {
      for (int index = 0; index < plan.nodes(); index++) {
        LocalNode node = commands.node(index, isNew);
        Optional<ProcessHandle> running = node.process();
        if (running.isEmpty() && !FreePorts.isFree(node.url().getPort())) {
          throw new IOException("port " + node.url().getPort() + " is in use; try another --port");
        }
        nodes.add(
            node.withPid(running.isPresent() ? running.get().pid() : started.start(index, node)));
      }
      List<LocalNode> workers = new ArrayList<>();
      for (int index = 0; index < plan.workers(); index++) {
        LocalNode worker = commands.worker(index);
        Optional<ProcessHandle> running = worker.process();
        workers.add(
            worker.withPid(
                running.isPresent()
                    ? running.get().pid()
                    : started.start(nodes.size() + index, worker)));
      }
      if (existsIn(plan.folder())) {
        read(plan.folder()).workers.stream()
            .skip(plan.workers())
            .forEach(it -> it.process().ifPresent(ProcessHandle::destroy));
      }
      LocalCluster cluster =
          new LocalCluster(
              nodes,
              workers,
              commands.keeperPort(),
              plan.secure() ? secrets.toString() : null,
              commands.flags().words(),
              false);
      // A flag that the nodes refuse must not stay.
      var starting =
          new LocalCluster(
              nodes, workers, cluster.keeperPort, cluster.credentials, earlier.words(), isNew);
      starting.write(plan.folder());
      starting.awaitReady(
          started.byIndex(), START_LIMIT.plus(START_LIMIT_A_NODE.multipliedBy(nodes.size())));
      cluster.write(plan.folder());
      started.keep();
      return cluster;
    }
  }

  private FurtherFlags keptFlags() {
    return flags == null ? NodeCommandLines.flagsIn(this) : FurtherFlags.of(flags);
  }

  private static NodeCommandLines commandsFor(ClusterSpec plan, FurtherFlags flags)
      throws IOException {
    if (!existsIn(plan.folder())) {
      return new NodeCommandLines(plan, plan.zooKeeperServers(), newKeeperPort(plan), flags);
    }
    LocalCluster old = read(plan.folder());
    if (plan.keeperPort().orElse(old.keeperPort) != old.keeperPort) {
      throw new IllegalArgumentException(
          "%s holds a cluster whose --keeper-port is %d for good; leave that option out"
              .formatted(plan.folder(), old.keeperPort));
    }
    if (plan.nodes() < old.nodes.size()) {
      throw new IllegalArgumentException(
          "%s holds a cluster of %d nodes, whose data fewer nodes would lack"
              .formatted(plan.folder(), old.nodes.size()));
    }
    NodeCommandLines commands =
        new NodeCommandLines(
            plan,
            (int) old.nodes.stream().filter(LocalNode::keeper).count(),
            old.keeperPort,
            flags);
    if (!commands.url(0).equals(old.urls().getFirst()) && !old.processes().isEmpty()) {
      throw new IllegalArgumentException(
          "the cluster is running at " + old.urls().getFirst() + "; take it down first");
    }
    if (!flags.equals(NodeCommandLines.flagsIn(old)) && !old.processes().isEmpty()) {
      throw new IllegalArgumentException(
          "the cluster is running with other flags; take it down first");
    }
    return commands;
  }

  private static int newKeeperPort(ClusterSpec plan) throws IOException {
    int count = plan.keeperPorts();
    if (plan.keeperPort().isEmpty()) {
      return FreePorts.freeBlock(count, plan.port());
    }
    int first = plan.keeperPort().getAsInt();
    if (first < 1
        || first > 65536 - count
        || first < plan.port() + plan.nodes() && plan.port() < first + count) {
      throw new IllegalArgumentException(
          "--keeper-port needs room for %d ports, apart from the nodes' %d to %d"
              .formatted(count, plan.port(), plan.port() + plan.nodes() - 1));
    }
    for (int port = first; port < first + count; port++) {
      if (!FreePorts.isFree(port)) {
        throw new IOException("port " + port + " is in use; try another --keeper-port");
      }
    }
    return first;
  }

  static Path credentialsIn(Path folder) {
    return folder.resolve("credentials");
  }

  public List<URI> urls() {
    return nodes.stream().map(LocalNode::url).toList();
  }

  public Optional<Credentials> readCredentials() throws IOException {
    return credentials == null
        ? Optional.empty()
        : Optional.of(Credentials.read(Path.of(credentials)));
  }

  /**
   * Empty unless a node says that the catalog is lost or blank. A rebuild needs all nodes running.
   */
  public Optional<String> whyAwaitsOperator() throws IOException, InterruptedException {
    try (ReadinessProbe probe = new ReadinessProbe(readCredentials())) {
      for (URI node : urls()) {
        if (probe.whyAwaitsOperator(node).orElse(null) instanceof String reason) {
          return Optional.of(reason);
        }
      }
      return Optional.empty();
    }
  }

  /** Stops every node and worker, also those that somebody else has restarted. The data stays. */
  public void down() throws IOException, InterruptedException {
    if (!stopWith(ProcessHandle::destroy) && !stopWith(ProcessHandle::destroyForcibly)) {
      throw new IOException("these processes would not stop: " + processes());
    }
  }

  private boolean stopWith(Consumer<ProcessHandle> signal) throws InterruptedException {
    processes().forEach(signal);
    long deadline = System.nanoTime() + STOP_LIMIT.toNanos();
    do {
      Thread.sleep(POLL);
    } while (!processes().isEmpty() && System.nanoTime() - deadline < 0);
    return processes().isEmpty();
  }

  private List<ProcessHandle> processes() {
    return ProcessHandle.allProcesses()
        .filter(process -> process.info().command().orElse("").contains("/java"))
        .filter(process -> all().stream().anyMatch(node -> node.runsAs(process)))
        .toList();
  }

  private List<LocalNode> all() {
    return Stream.concat(nodes.stream(), workers.stream()).toList();
  }

  private void write(Path folder) throws IOException {
    Path draft = folder.resolve(FILE + ".new");
    Files.writeString(draft, JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
    Files.move(draft, folder.resolve(FILE), ATOMIC_MOVE);
  }

  /** An upgrade takes as long as the catalog is large, so the limit counts from its end. */
  void awaitReady(Map<Integer, Process> started, Duration limit)
      throws IOException, InterruptedException {
    List<URI> keepers = nodes.stream().filter(LocalNode::keeper).map(LocalNode::url).toList();
    long deadline = System.nanoTime() + limit.toNanos();
    try (ReadinessProbe probe = new ReadinessProbe(readCredentials())) {
      var steps = new ArrayList<Map.Entry<LocalNode, Step>>();
      nodes.forEach(node -> steps.add(Map.entry(node, probe::hasStarted)));
      if (unfounded) {
        // All are members by now, so that any which has been given old data is asked about it.
        steps.add(Map.entry(nodes.getFirst(), probe::init));
        nodes.forEach(node -> steps.add(Map.entry(node, probe::hasLeftBlank)));
      }
      for (var step : steps) {
        LocalNode node = step.getKey();
        while (!step.getValue().isDone(node.url())) {
          for (var entry : started.entrySet()) {
            if (!entry.getValue().isAlive()) {
              throw failure(all().get(entry.getKey()), "has ended");
            }
          }
          if (probe.isAnyUpgrading(keepers)) {
            deadline = System.nanoTime() + limit.toNanos();
          } else if (System.nanoTime() - deadline > 0) {
            throw failure(node, "was not ready in " + limit.toSeconds() + " s");
          }
          Thread.sleep(POLL);
        }
      }
    }
  }

  private interface Step {
    boolean isDone(URI node) throws IOException, InterruptedException;
  }

  private static IOException failure(LocalNode node, String what) throws IOException {
    return new IOException(
        "the %s %s. The end of %s:%n%s"
            .formatted(
                node.url() == null ? "worker" : "node at " + node.url(),
                what,
                node.log(),
                node.endOfLog()));
  }
}
