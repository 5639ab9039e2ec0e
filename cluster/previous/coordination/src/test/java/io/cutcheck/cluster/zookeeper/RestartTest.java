package io.cutcheck.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.zookeeper.ServerStatus.Phase;
import io.cutcheck.testkit.Eventually;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Distrust must not cost the recoveries that are safe. */
@Execution(ExecutionMode.CONCURRENT)
class RestartTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void theFirstBootNeedsEveryServerAndALaterOneOnlyAQuorum() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      servers.start(0, 1);
      servers.awaitPhase(0, Phase.WAITING);
      assertThat(servers.tryToWrite(1, 0, 1)).as("two blank disks may be two wiped ones").isFalse();
      servers.start(2);
      servers.write(10, 0, 1, 2);
      servers.assertNothingLost(0, 1, 2);
      int leader = servers.leader();
      servers.kill(leader);
      servers.write(10, (leader + 1) % 3);
    }
  }

  @Test
  void aLoneServerComesBack() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 1)) {
      servers.start(0);
      servers.write(150, 0);
      servers.kill(0);
      servers.start(0);
      servers.assertNothingLost(0);
    }
  }

  /**
   * One, two or all three are killed in mid-write, which leaves tails that were never committed.
   */
  @Test
  void anyServersAreKilledUnderLoadAndOneMayReturnStale() throws Exception {
    long seed = Long.getLong("seed", System.nanoTime());
    System.err.println("repeat with -Dseed=" + seed);
    Random random = new Random(seed);
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      servers.start(0, 1, 2);
      servers.assertNothingLost(0, 1, 2);
      Thread load = Thread.ofPlatform().daemon().start(() -> writeUntilInterrupted(servers));
      try {
        for (int round = 0; round < Integer.getInteger("rounds", 6); round++) {
          List<Integer> order = new ArrayList<>(List.of(0, 1, 2));
          Collections.shuffle(order, random);
          int[] victims = order.stream().limit(1 + round % 3).mapToInt(k -> k).toArray();
          Path old = servers.get(victims[0]).copyDisk();
          servers.write(20, 0, 1, 2);
          servers.kill(victims);
          switch (random.nextInt(3)) {
            case 0 -> servers.get(victims[0]).wipeDisk();
            case 1 -> servers.get(victims[0]).restoreDisk(old);
            default -> {}
          }
          servers.start(victims);
          if (random.nextBoolean()) {
            Thread.sleep(random.nextInt(2000)); // Some time in their recovery.
            servers.kill(order.getLast());
            servers.start(order.getLast());
          }
          servers.assertNothingLost(0, 1, 2);
        }
      } finally {
        load.interrupt();
      }
    }
  }

  private static void writeUntilInterrupted(TestEnsemble servers) {
    while (true) {
      try {
        servers.tryToWrite(200, 0, 1, 2);
        Thread.sleep(50);
      } catch (InterruptedException e) {
        return;
      } catch (Exception e) {
        System.err.println("a write failed, as some must: " + e);
      }
    }
  }

  @Test
  void aDeadServerIsReplacedAndIsHarmlessWhenItReturns() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      servers.start(0, 1, 2);
      servers.write(20, 0, 1, 2);
      servers.assertNothingLost(0, 1, 2);
      Path beforeTheChange = servers.get(1).copyDisk();
      servers.kill(2);
      servers.write(5, 0, 1);
      long epoch = servers.status(0).orElseThrow().acceptedEpoch();
      int spare = servers.add("--replace-keeper", servers.address(2).toString());
      servers.start(spare);
      Eventually.holds("the newcomer", () -> servers.get(spare).log().contains(BareNode.READY));
      assertThat(servers.status(spare).orElseThrow().phase()).isEqualTo(Phase.FOLLOWING);
      servers.assertNothingLost(spare);
      assertThat(servers.status(0).orElseThrow().acceptedEpoch())
          .as("no election")
          .isEqualTo(epoch);

      servers.kill(0);
      servers.write(20, 1, spare);

      // The old servers are all there, and agree; only the newcomer has the last writes.
      servers.kill(1, spare);
      servers.get(1).restoreDisk(beforeTheChange);
      servers.start(0, 1, 2);
      servers.awaitPhase(1, Phase.WAITING);
      assertThat(servers.missingAt(1)).isEmpty();
      servers.start(spare);
      servers.assertNothingLost(0, 1, spare);
      assertThat(servers.status(2).orElseThrow().phase()).isEqualTo(Phase.WAITING);
    }
  }

  @Test
  void threeServersGrowToFive() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      servers.start(0, 1, 2, servers.add("--add-keeper"), servers.add("--add-keeper"));
      servers.write(20, 0, 1, 2);
      servers.assertNothingLost(0, 1, 2, 3, 4);
      servers.kill(0, 1);
      servers.write(20, 2, 3, 4);
      servers.assertNothingLost(2, 3, 4);
    }
  }
}
