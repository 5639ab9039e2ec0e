package io.cutcheck.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.common.MachineMemory;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.local.ClusterSpec;
import io.cutcheck.cluster.local.LocalCluster;
import io.cutcheck.cluster.local.ReadinessProbe;
import io.cutcheck.cluster.security.Credentials;
import io.cutcheck.cluster.zookeeper.ServerAddress;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.testkit.Machine;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Real nodes, started as {@code cluster up} starts them. Closing it kills them. */
final class TestCluster implements AutoCloseable {
  private final LocalCluster cluster;
  private final List<Machine> machines;
  private final ReadinessProbe probe;

  private TestCluster(Path folder, int nodes, int workers, boolean secure, String... flags)
      throws Exception {
    cluster =
        LocalCluster.up(
            new ClusterSpec(
                folder,
                nodes,
                workers,
                FreePorts.freeBlock(nodes),
                OptionalInt.empty(),
                secure,
                Main.class.getName(),
                List.of(flags)));
    machines =
        Stream.concat(cluster.nodes().stream(), cluster.workers().stream())
            .map(n -> new Machine(n.command(), Path.of(n.data()), Path.of(n.log())).adopt(n.pid()))
            .toList();
    probe = new ReadinessProbe(cluster.readCredentials());
  }

  static TestCluster up(Path folder, int nodes, String... nodeFlags) throws Exception {
    return new TestCluster(folder, nodes, 0, false, nodeFlags);
  }

  static TestCluster secured(Path folder, int nodes, String... nodeFlags) throws Exception {
    return new TestCluster(folder, nodes, 0, true, nodeFlags);
  }

  static TestCluster withWorkers(
      Path folder, int nodes, int workers, boolean secure, String... flags) throws Exception {
    return new TestCluster(folder, nodes, workers, secure, flags);
  }

  Machine worker(int index) {
    return machines.get(cluster.nodes().size() + index);
  }

  /** The first 1, 3 or 5 run ZooKeeper servers. */
  Machine node(int index) {
    return machines.get(index);
  }

  /** The same node, not running, on another machine. The caller closes it. */
  Machine movedTo(String host, int index) {
    var node = cluster.nodes().get(index);
    var command = new ArrayList<>(node.command());
    command.set(command.indexOf("--host") + 1, host);
    return new Machine(command, Path.of(node.data()), Path.of(node.log()));
  }

  /** A further node, which is no keeper. The caller starts and ends it. */
  Machine newcomer(String id, Path data, int port) {
    var command = new ArrayList<>(cluster.nodes().getFirst().command());
    command.set(command.indexOf("--id") + 1, id);
    command.set(command.indexOf("--data") + 1, data.toString());
    command.set(command.indexOf("--port") + 1, Integer.toString(port));
    int keeperPort = command.indexOf("--keeper-port");
    command.remove(keeperPort);
    command.set(keeperPort, "--no-keeper");
    return new Machine(command, data, Path.of(data + ".log"));
  }

  URI url(int index) {
    return urls().get(index);
  }

  Api api(int index) {
    return new Api(url(index));
  }

  /** How many runs lack a copy, as this node reports it. */
  int underReplicated(int index) throws Exception {
    return api(index).get("/v1/cluster").json().at("/replicas/under_replicated").asInt(-1);
  }

  /** The name of the run's trace in a data folder. */
  String hashOf(String run) {
    return api(0).persist("/v1/runs/" + run).is(200).json().get("sha256").asText();
  }

  List<URI> urls() {
    return cluster.urls();
  }

  /** As {@code --server} takes them. */
  String servers() {
    return urls().stream().map(URI::toString).collect(Collectors.joining(","));
  }

  int keeperPort() {
    return cluster.keeperPort();
  }

  Credentials credentials() throws IOException {
    return cluster.readCredentials().orElseThrow();
  }

  boolean isReady(int index) throws InterruptedException {
    return probe.isReady(url(index));
  }

  /** What a node keeps in its machine's memory goes too. */
  void cutPower(int... nodes) throws IOException {
    for (int n : nodes) {
      node(n).kill();
      String heard = node(n).data().resolve("heard").toAbsolutePath().toString();
      Path memory = MachineMemory.folder();
      Files.deleteIfExists(
          memory.resolve("cutcheck-heard-" + Sha256.of(heard.getBytes(UTF_8)).hash()));
      int port = keeperPort() + n * ServerAddress.PORTS;
      Files.deleteIfExists(memory.resolve("cutcheck-keeper-127.0.0.1%3A" + port));
    }
  }

  /**
   * Restarts the only node with a short retention, until the condition holds, and then without. A
   * run is spared or cancelled if its time is up before its check ends, which would be a race.
   */
  void expire(String retentionFlag, String what, Callable<Boolean> hasExpired) throws IOException {
    node(0).stop();
    try (Machine brief = node(0).withFlags(retentionFlag)) {
      brief.start();
      awaitReady(0);
      Eventually.holds(what, hasExpired);
      brief.stop();
    }
    node(0).start();
    awaitReady(0);
  }

  void awaitReady(int... indexes) {
    for (int index : indexes) {
      Eventually.holds("node " + index + " to be ready", () -> isReady(index));
    }
  }

  @Override
  public void close() {
    machines.forEach(Machine::kill);
    probe.close();
  }
}
