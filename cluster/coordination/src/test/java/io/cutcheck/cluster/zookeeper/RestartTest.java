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
  void theFirstBootNeedsEveryKeeperAndALaterOneOnlyAQuorum() throws Exception {
    try (TestEnsemble keepers = TestEnsemble.of(folder, 3)) {
      keepers.start(0, 1);
      keepers.awaitPhase(0, Phase.WAITING);
      assertThat(keepers.tryToWrite(1, 0, 1)).as("two blank disks may be two wiped ones").isFalse();
      keepers.start(2);
      keepers.write(10, 0, 1, 2);
      keepers.assertNothingLost(0, 1, 2);
      int leader = keepers.leader();
      keepers.kill(leader);
      keepers.write(10, (leader + 1) % 3);
    }
  }

  @Test
  void aLoneKeeperComesBack() throws Exception {
    try (TestEnsemble keepers = TestEnsemble.of(folder, 1)) {
      keepers.start(0);
      keepers.write(150, 0);
      keepers.kill(0);
      keepers.start(0);
      keepers.assertNothingLost(0);
    }
  }

  /**
   * One, two or all three are killed in mid-write, which leaves tails that were never committed.
   */
  @Test
  void anyKeepersAreKilledUnderLoadAndOneMayReturnStale() throws Exception {
    long seed = Long.getLong("seed", System.nanoTime());
    System.err.println("repeat with -Dseed=" + seed);
    Random random = new Random(seed);
    try (TestEnsemble keepers = TestEnsemble.of(folder, 3)) {
      keepers.start(0, 1, 2);
      keepers.assertNothingLost(0, 1, 2);
      Thread load = Thread.ofPlatform().daemon().start(() -> writeUntilInterrupted(keepers));
      try {
        for (int round = 0; round < Integer.getInteger("rounds", 6); round++) {
          List<Integer> order = new ArrayList<>(List.of(0, 1, 2));
          Collections.shuffle(order, random);
          int[] victims = order.stream().limit(1 + round % 3).mapToInt(k -> k).toArray();
          Path old = keepers.get(victims[0]).copyDisk();
          keepers.write(20, 0, 1, 2);
          keepers.kill(victims);
          switch (random.nextInt(3)) {
            case 0 -> keepers.get(victims[0]).wipeDisk();
            case 1 -> keepers.get(victims[0]).restoreDisk(old);
            default -> {}
          }
          keepers.start(victims);
          if (random.nextBoolean()) {
            Thread.sleep(random.nextInt(2000)); // Some time in their recovery.
            keepers.kill(order.getLast());
            keepers.start(order.getLast());
          }
          keepers.assertNothingLost(0, 1, 2);
        }
      } finally {
        load.interrupt();
      }
    }
  }

  private static void writeUntilInterrupted(TestEnsemble keepers) {
    while (true) {
      try {
        keepers.tryToWrite(200, 0, 1, 2);
        Thread.sleep(50);
      } catch (InterruptedException e) {
        return;
      } catch (Exception e) {
        System.err.println("a write failed, as some must: " + e);
      }
    }
  }

  @Test
  void aDeadKeeperIsReplacedAndIsHarmlessWhenItReturns() throws Exception {
    try (TestEnsemble keepers = TestEnsemble.of(folder, 3)) {
      keepers.start(0, 1, 2);
      keepers.write(20, 0, 1, 2);
      keepers.assertNothingLost(0, 1, 2);
      Path beforeTheChange = keepers.get(1).copyDisk();
      keepers.kill(2);
      keepers.write(5, 0, 1);
      long epoch = keepers.standing(0).orElseThrow().acceptedEpoch();
      int spare = keepers.add("--replace-keeper", keepers.address(2).toString());
      keepers.start(spare);
      Eventually.holds("the newcomer", () -> keepers.get(spare).log().contains(BareNode.READY));
      assertThat(keepers.standing(spare).orElseThrow().phase()).isEqualTo(Phase.FOLLOWING);
      keepers.assertNothingLost(spare);
      assertThat(keepers.standing(0).orElseThrow().acceptedEpoch())
          .as("no election")
          .isEqualTo(epoch);

      keepers.kill(0);
      keepers.write(20, 1, spare);

      // The old keepers are all there, and agree; only the newcomer has the last writes.
      keepers.kill(1, spare);
      keepers.get(1).restoreDisk(beforeTheChange);
      keepers.start(0, 1, 2);
      keepers.awaitPhase(1, Phase.WAITING);
      assertThat(keepers.missingAt(1)).isEmpty();
      keepers.start(spare);
      keepers.assertNothingLost(0, 1, spare);
      assertThat(keepers.standing(2).orElseThrow().phase()).isEqualTo(Phase.WAITING);
    }
  }

  @Test
  void threeKeepersGrowToFive() throws Exception {
    try (TestEnsemble keepers = TestEnsemble.of(folder, 3)) {
      keepers.start(0, 1, 2, keepers.add("--add-keeper"), keepers.add("--add-keeper"));
      keepers.write(20, 0, 1, 2);
      keepers.assertNothingLost(0, 1, 2, 3, 4);
      keepers.kill(0, 1);
      keepers.write(20, 2, 3, 4);
      keepers.assertNothingLost(2, 3, 4);
    }
  }
}
