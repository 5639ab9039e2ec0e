package io.cutcheck.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.coordination.Coordination;
import io.cutcheck.cluster.coordination.CoordinationFlags;
import io.cutcheck.cluster.zookeeper.ServerStatus.Phase;
import io.cutcheck.testkit.Eventually;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.DataTree;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session outlasts elections, and never the tree that it had. */
@Execution(ExecutionMode.CONCURRENT)
class SessionEndTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  /**
   * Two sessions that are there on all these servers, and that no outage in a test lets time out.
   * The bare one owns no znode, like the one that spares a keeper its questions to the archive.
   */
  private record Client(ZooKeeper session, ZooKeeper bare) implements AutoCloseable {
    static Client of(TestEnsemble servers, int... all) throws Exception {
      var client =
          new Client(
              new ZooKeeper(servers.connectString(all), 120_000, _ -> {}),
              new ZooKeeper(servers.connectString(all), 120_000, _ -> {}));
      Eventually.holds("the bare session", () -> client.bare.exists("/", false) != null);
      Eventually.holds(
          "its znode",
          () ->
              client.session.exists("/client", false) != null
                  || client.session.create(
                          "/client", null, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL)
                      != null);
      for (int k : all) {
        Eventually.holds(k + " to have it", () -> servers.namesAt(k).contains("client"));
      }
      return client;
    }

    /** What its first read gets: the names at the root, or none if the sessions have ended. */
    List<String> read() {
      List<String> names = read(session);
      assertThat(read(bare).isEmpty()).as("the bare session has ended").isEqualTo(names.isEmpty());
      return names;
    }

    private static List<String> read(ZooKeeper session) {
      var names = new AtomicReference<List<String>>();
      Eventually.holds(
          "an answer",
          () -> {
            try {
              names.set(session.getChildren("/", false));
            } catch (KeeperException.SessionExpiredException ended) {
              names.set(List.of());
            }
            return true;
          });
      return names.get();
    }

    @Override
    public void close() {
      try {
        session.close();
        bare.close();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** The copies have its session, so the servers would take it back. */
  @Test
  void aNodeGivesItUpWhenAnExternalEnsembleIsRestored() throws Exception {
    try (TestEnsemble servers = TestEnsemble.stock(folder, 2)) {
      var flags =
          CoordinationFlags.parse(
              "--zookeeper", servers.connectString(0, 1), "--session-timeout", "10");
      servers.start(0, 1);
      try (var node = Coordination.start(flags.resolve(folder, 2))) {
        Eventually.holds("it to join", node::ready);
        long session = node.self().incarnation();
        servers.kill(0, 1);
        List<Path> copies = List.of(servers.get(0).copyDisk(), servers.get(1).copyDisk());
        servers.start(0, 1);
        servers.write(5, 0, 1);
        servers.kill(0, 1);
        servers.get(0).restoreDisk(copies.get(0));
        servers.get(1).restoreDisk(copies.get(1));
        servers.start(0, 1);

        Eventually.holds(
            "a read", () -> !node.curator().getChildren().forPath("/members").isEmpty());
        assertThat(node.isInSession(session)).isFalse();
        Eventually.holds(
            "it to be the only member again",
            () -> node.ready() && node.members().list().equals(List.of(node.self())));
      }
    }
  }

  @Test
  void itEndsWhenMostServersAreEmptiedBesideOneThatLagged() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      servers.start(0, 1, 2);
      try (Client client = Client.of(servers, 0, 1, 2)) {
        servers.killProcesses(2);
        servers.write(5, 0, 1);
        servers.kill(0, 1);
        servers.get(0).wipeDisk();
        servers.get(1).wipeDisk();
        servers.start(0, 1, 2);
        assertThat(client.read()).isEmpty();
        Eventually.holds("its znode to go", () -> !servers.namesAt(0).contains("client"));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void itEndsWhenAllFoldersAreRestored(int count) throws Exception {
    int[] all = IntStream.range(0, count).toArray();
    try (TestEnsemble servers = TestEnsemble.of(folder, count)) {
      servers.start(all);
      try (Client client = Client.of(servers, all)) {
        servers.killProcesses(all);
        var copies = new ArrayList<Path>();
        for (int k : all) {
          copies.add(servers.get(k).copyDisk());
        }
        servers.start(all);
        servers.write(5, all);
        assertThat(client.read()).as("after a restart of the processes").contains("client");

        servers.killProcesses(all);
        for (int k : all) {
          servers.get(k).restoreDisk(copies.get(k));
        }
        servers.start(all);
        servers.write(20, all); // Or the client would take no server, since it has seen more.
        assertThat(client.read()).isEmpty();
      }
    }
  }

  /** Such a leader leaves disks that count as current, in an epoch that has no write. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itEndsWhenTheFirstLeaderOfRestoredFoldersDiedAsItStarted(boolean marked) throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      servers.start(0, 1, 2);
      try (Client client = Client.of(servers, 0, 1, 2)) {
        servers.killProcesses(0, 1, 2);
        Ensemble founders = Ensemble.foundedBy(Stream.of(0, 1, 2).map(servers::address).toList());
        for (int k = 0; k < 3; k++) {
          Path keeper = servers.get(k).data().resolve("keeper");
          try (DataDirectory disk = DataDirectory.open(keeper, founders)) {
            if (!marked) {
              DataTree tree = disk.database().getDataTree();
              tree.deleteNode(ServerHistory.PATH, tree.lastProcessedZxid);
              disk.log().save(tree, disk.database().getSessionWithTimeOuts(), false);
            }
            disk.updateEpochs(old -> old.inEpoch(100, old.epochZxid()));
            disk.marker(servers.address(k)).issue();
          }
        }
        servers.start(0, 1, 2);
        assertThat(client.read()).isEmpty();
      }
    }
  }

  @Test
  void itOutlastsTheLossOfEachLeadersDiskInTurn() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      servers.start(0, 1, 2);
      try (Client client = Client.of(servers, 0, 1, 2)) {
        for (int round = 0; round < 2; round++) {
          int leader = servers.leader();
          servers.kill(leader);
          servers.get(leader).wipeDisk();
          servers.start(leader);
          servers.awaitPhase(leader, Phase.FOLLOWING);
          assertThat(client.read()).contains("client");
        }
      }
    }
  }
}
