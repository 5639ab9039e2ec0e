package io.cutcheck.cluster.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.Ledger.Entry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Real processes, ZooKeeper, RocksDB and disks, under load, with every answer held to the model.
 */
@Tag("long")
class LogProcessesTest {
  private final LedgerModel model = new LedgerModel();
  private final AtomicLong names = new AtomicLong();
  private final AtomicReference<AssertionError> violation = new AtomicReference<>();
  private final BackgroundTasks clients = new BackgroundTasks();
  @TempDir Path folder;
  private LogProcesses nodes;

  @AfterEach
  void stop() {
    clients.close();
    nodes.close();
  }

  @Test
  void eachKeeperMayBeKilledPausedOrBlanked() throws Exception {
    start(4, Optional.empty());
    for (int keeper = 0; keeper < LogProcesses.KEEPERS; keeper++) {
      nodes.signal(keeper, "STOP");
      awaitProgress();
      nodes.signal(keeper, "CONT");
      nodes.awaitWhole();
      nodes.kill(keeper);
      awaitProgress();
      Folders.delete(nodes.data(keeper));
      nodes.start(keeper);
      nodes.awaitWhole();
      requireAll(keeper);
    }
  }

  @Test
  void allComeBackByThemselvesAfterACrashThoughTheirRowsAreDamaged() throws Exception {
    start(3, Optional.empty());
    nodes.close();
    for (int node = 0; node < nodes.size(); node++) {
      for (Path file : Folders.files(nodes.data(node).resolve("rows"))) {
        if (file.getFileName().toString().startsWith(node == 0 ? "MANIFEST" : "0")) {
          Folders.flipAByte(file, new Random(node));
        }
      }
      nodes.start(node);
    }
    awaitProgress();
    for (int node = 0; node < nodes.size(); node++) {
      requireAll(node);
    }
  }

  @Test
  void keepersThatAllGoBackStopTheClusterUntilItIsRebuilt() throws Exception {
    start(5, Optional.empty());
    forEachKeeper(nodes::kill);
    forEachKeeper(keeper -> Folders.copy(nodes.data(keeper), folder.resolve("old" + keeper)));
    forEachKeeper(nodes::start);
    for (boolean blank : List.of(false, true)) {
      awaitProgress();
      nodes.awaitWhole();
      forEachKeeper(nodes::kill);
      forEachKeeper(
          keeper ->
              Folders.copy(folder.resolve(blank ? "none" : "old" + keeper), nodes.data(keeper)));
      forEachKeeper(nodes::start);
      for (int node = 0; node < nodes.size(); node++) {
        int asked = node;
        nodes.await(() -> refusal(asked), why -> why.contains("cluster rebuild"));
      }
      // Blank keepers can't tell that they never stood in for the holders.
      if (blank) {
        assertThatThrownBy(() -> nodes.get(4, "rebuild", RebuildResult.class))
            .hasMessageContaining("may have had a later block");
      }
      String rebuild = blank ? "rebuild?force=1" : "rebuild";
      assertThat(nodes.get(4, rebuild, RebuildResult.class).changed()).isTrue();
      requireAll(0);
      assertThat(nodes.get(1, "rebuild", RebuildResult.class).changed()).isFalse();
    }
  }

  @Test
  void besideTheOperatorsZooKeeperAnotherNodeTakesALostKeepersSeat() throws Exception {
    var server = new ZooKeeperServer(folder.toFile(), folder.toFile(), 500);
    var port = ServerCnxnFactory.createFactory(new InetSocketAddress("127.0.0.1", 0), 0);
    port.startup(server);
    try {
      start(4, Optional.of("127.0.0.1:" + port.getLocalPort()));
      nodes.await(() -> keepersAmong(List.of(0, 1, 2, 3)), keepers -> keepers.size() == 3);
      int leader = Integer.parseInt(nodes.awaitWhole().leader().substring(1));
      List<Integer> others = IntStream.range(0, 4).filter(node -> node != leader).boxed().toList();
      nodes.kill(leader);
      awaitProgress();
      nodes.await(() -> keepersAmong(others), others::equals);
      for (int node : others) {
        requireAll(node);
      }
    } finally {
      port.shutdown();
    }
  }

  private List<Integer> keepersAmong(List<Integer> asked) throws IOException {
    var keepers = new ArrayList<Integer>();
    for (int node : asked) {
      if (nodes.get(node, "status", LogStatus.class).keeper()) {
        keepers.add(node);
      }
    }
    return keepers;
  }

  private interface Step {
    void take(int node) throws IOException;
  }

  private static void forEachKeeper(Step step) throws IOException {
    for (int keeper = 0; keeper < LogProcesses.KEEPERS; keeper++) {
      step.take(keeper);
    }
  }

  private String refusal(int node) throws IOException {
    try {
      model.read(() -> nodes.get(node, "last", Entry.class));
      return "";
    } catch (Unavailable | InterruptedException e) {
      return e.getMessage();
    }
  }

  private void start(int count, Optional<String> zooKeeper) throws Exception {
    nodes = new LogProcesses(folder, count, zooKeeper);
    nodes.await(() -> nodes.get(0, "init", Boolean.class), _ -> true);
    nodes.awaitWhole();
    for (int node = 0; node < count; node++) {
      int asked = node;
      clients.repeat("appending", Duration.ofMillis(10), () -> check(() -> append(asked)));
      clients.repeat(
          "reading",
          Duration.ofMillis(20),
          () -> check(() -> model.read(() -> nodes.get(asked, "last", Entry.class))));
    }
    awaitProgress();
    nodes.awaitWhole();
  }

  /** Some commands span blocks, and together they call for snapshots. */
  private void append(int node) throws IOException, InterruptedException {
    long number = names.incrementAndGet();
    String path = "append/e" + number + "?ballast=" + (number % 100 == 50 ? 1_000_000 : 100);
    model.append("e" + number, () -> nodes.get(node, path, Entry.class));
  }

  private void check(BackgroundTasks.Task call) throws IOException, InterruptedException {
    try {
      call.run();
    } catch (AssertionError e) {
      violation.compareAndSet(null, e);
    }
  }

  private void awaitProgress() throws Exception {
    int wanted = model.acknowledged() + 200;
    nodes.await(model::acknowledged, count -> count >= wanted || violation.get() != null);
    assertThat(violation.get()).isNull();
  }

  private void requireAll(int node) throws Exception {
    long known = model.newest();
    List<Entry> entries =
        List.of(nodes.await(() -> nodes.get(node, "all", Entry[].class), _ -> true));
    model.requireAllIn(entries, known);
    assertThat(violation.get()).isNull();
  }
}
