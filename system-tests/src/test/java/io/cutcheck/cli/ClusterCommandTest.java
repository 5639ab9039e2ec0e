package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.local.LocalCluster;
import io.cutcheck.testkit.Eventually;
import io.cutcheck.testkit.Machine;
import io.cutcheck.testkit.RandomRuns;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCommandTest {
  @TempDir private Path scratch;

  private Path folder() {
    return scratch.resolve("a cluster");
  }

  private Ran cluster(String verb) {
    return cutcheck("cluster", verb, "--dir", folder());
  }

  private Ran up(int nodes, int port) {
    return cutcheck("cluster", "up", "--dir", folder(), "--nodes", nodes, "--port", port);
  }

  @AfterEach
  void down() {
    cluster("down");
  }

  @Test
  void theKeepersPortsCanBeChosenOnce() throws Exception {
    int port = FreePorts.freeBlock(5);
    IntFunction<Ran> up =
        keeper ->
            cutcheck(
                "cluster",
                "up",
                "--dir",
                folder(),
                "--nodes=1",
                "--port",
                port,
                "--keeper-port",
                keeper);
    assertThat(up.apply(port - 3).err()).contains("--keeper-port needs room for 4 ports");
    try (var taken = new ServerSocket(port + 4, 1, InetAddress.getLoopbackAddress())) {
      assertThat(up.apply(port + 1).err()).contains(taken.getLocalPort() + " is in use");
    }

    assertThat(up.apply(port + 1).exit()).isZero();

    assertThat(FreePorts.isFree(port + 1)).isFalse();
    assertThat(up.apply(port + 2).err()).contains("--keeper-port is " + (port + 1));
  }

  @Test
  void aNodeRestartedByItsCommandIsStoppedTooAndTheClusterComesBackWithItsData() throws Exception {
    int port = FreePorts.freeBlock(4);
    Ran up = up(3, port);
    assertThat(up.exit()).as(up.err()).isZero();
    JsonNode node =
        new ObjectMapper().readTree(folder().resolve("cluster.json").toFile()).at("/nodes/1");
    assertThat(node.get("url").asText()).isEqualTo("http://127.0.0.1:" + (port + 1));
    Path run = scratch.resolve("run");
    RandomRuns.tiny(1).writeTo(run);
    Path suite = Files.writeString(scratch.resolve("s.toml"), "[q]\nquery = 'definitely true'\n");
    Ran first =
        cutcheck(
            "submit",
            run,
            "--server",
            up.out().strip(),
            "--suite",
            suite,
            "--batch",
            "b",
            "--wait");
    assertThat(first.exit()).as(first.err()).isZero();

    List<String> command = node.get("command").valueStream().map(JsonNode::asText).toList();
    try (var machine =
        new Machine(command, Path.of(node.get("data").asText()), scratch.resolve("log"))) {
      machine.adopt(node.get("pid").asLong()).kill();
      assertThat(cluster("status").exit()).isEqualTo(4);
      machine.start();
      Eventually.holds("all to be ready", () -> cluster("status").exit() == 0);
      machine.pause();
      assertThat(cluster("down").exit()).isZero();
      Eventually.holds("its end", () -> !machine.isRunning());
    }
    assertThat(cluster("status").out().lines()).hasSize(3).allMatch(line -> line.contains("down"));

    assertThat(up(2, port).exit()).isEqualTo(2);
    Ran grown = up(4, port);
    Ran again =
        cutcheck(
            "submit",
            "--server",
            grown.out().strip(),
            "--suite",
            suite,
            "--batch",
            "b",
            "--wait",
            "--json");
    assertThat(again.out()).as(grown.err() + again.err()).contains("held");
  }

  @Test
  void flagsReachEveryNodeOrAreRefusedAndOutlastARestart() throws Exception {
    int port = FreePorts.freeBlock(1);
    Ran first =
        cutcheck(
            "cluster",
            "up",
            "--dir",
            folder(),
            "--nodes",
            1,
            "--port",
            port,
            "--",
            "--retention",
            "90d");
    assertThat(first.exit()).as(first.err()).isZero();

    Ran other = cutcheck("cluster", "up", "--dir", folder(), "--", "--retention=99d");
    assertThat(other.exit()).isEqualTo(2);
    assertThat(other.err()).contains("running with other flags");
    assertThat(cluster("up").exit()).isZero();

    cluster("down");
    assertThat(cutcheck("cluster", "up", "--dir", folder(), "--", "--typo").exit()).isEqualTo(4);
    assertThat(cutcheck("cluster", "up", "--dir", folder(), "--", "--cores", 1).exit()).isZero();
    assertThat(LocalCluster.read(folder()).nodes().getFirst().command())
        .endsWith("--retention", "90d", "--cores", "1");
  }

  @Test
  void aSignalDuringTheStartLeavesNothingRunning() throws Exception {
    Process up =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "cluster",
                "up",
                "--dir=" + folder(),
                "--nodes=3",
                "--port=" + FreePorts.freeBlock(3))
            .start();
    Eventually.holds("a node's start", () -> up.children().findAny().isPresent() || !up.isAlive());
    if (!up.isAlive()) {
      throw new AssertionError("it ended by itself: " + up.errorReader().lines().toList());
    }
    List<ProcessHandle> nodes = up.children().toList();
    up.destroy();
    Eventually.holds("its end", () -> !up.isAlive());
    assertThat(nodes).isNotEmpty().noneMatch(ProcessHandle::isAlive);
    assertThat(ProcessHandle.allProcesses())
        .noneMatch(it -> it.info().commandLine().orElse("").contains(folder().toString()));
  }

  @Test
  void aFailedStartSaysWhyAndLeavesNothingRunning() throws Exception {
    int port = FreePorts.freeBlock(3);
    try (var _ = new ServerSocket(port + 2, 1, InetAddress.getLoopbackAddress())) {
      assertThat(up(3, port).err()).contains("port " + (port + 2) + " is in use");
    }
    Ran refused =
        cutcheck("cluster", "up", "--dir", folder(), "--port", port, "--", "--no-such-flag");
    assertThat(refused.exit()).isEqualTo(4);
    assertThat(refused.err()).contains("has ended", "--no-such-flag");
    Eventually.holds("all to end", () -> !cluster("status").out().contains("pid"));
  }
}
