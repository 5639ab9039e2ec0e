package io.cutcheck.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutcheck.cluster.zookeeper.ServerStatus.Phase;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the processes die, so each machine's memory knows whether its disk is current. */
@Execution(ExecutionMode.CONCURRENT)
class RestartMarkerTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @BeforeAll
  static void needLinux() {
    assumeTrue(RestartMarker.machineHasMemoryFolder());
  }

  @Test
  void withOneGoneForGoodTheOthersMayRestartInAnyWay() throws Exception {
    try (TestEnsemble keepers = TestEnsemble.of(folder, 3)) {
      keepers.start(0, 1, 2);
      keepers.assertNothingLost(0, 1, 2);
      keepers.kill(0);
      for (int[] victims : new int[][] {{1}, {2}, {1, 2}}) {
        keepers.write(20, 1, 2);
        keepers.killProcesses(victims);
        keepers.start(victims);
        keepers.assertNothingLost(1, 2);
      }
    }
  }

  @Test
  void aCurrentDiskBringsALaggingPeerUpToDate() throws Exception {
    try (TestEnsemble keepers = TestEnsemble.of(folder, 3)) {
      keepers.start(0, 1, 2);
      keepers.assertNothingLost(0, 1, 2);
      keepers.killProcesses(2);
      keepers.write(30, 0, 1);
      keepers.killProcesses(0, 1);
      keepers.start(0, 2);
      keepers.assertNothingLost(0, 2);
    }
  }

  /** The leader stays, so that the old disk differs from the current one only in its log. */
  @ParameterizedTest(name = "wiped: {0}")
  @ValueSource(booleans = {false, true})
  void aStaleDiskStillWaitsForTheWitness(boolean wipe) throws Exception {
    try (TestEnsemble keepers = TestEnsemble.of(folder, 3)) {
      keepers.start(0, 1, 2);
      keepers.assertNothingLost(0, 1, 2);
      int witness = keepers.leader();
      int stale = (witness + 1) % 3;
      int lagging = (witness + 2) % 3;
      keepers.killProcesses(lagging);
      Path old = keepers.get(stale).copyDisk();
      keepers.write(1, stale, witness);
      keepers.killProcesses(stale, witness);
      if (wipe) {
        keepers.get(stale).wipeDisk();
      } else {
        keepers.get(stale).restoreDisk(old);
      }
      keepers.start(lagging, stale);
      keepers.awaitPhase(lagging, Phase.JOINING);
      keepers.awaitPhase(stale, Phase.WAITING);
      assertThat(keepers.missingAt(lagging)).isEmpty();
      assertThat(keepers.missingAt(stale)).isEmpty();
      keepers.start(witness);
      keepers.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void aDiskThatWasCurrentOnceIsNotAfterALifeOnAnother() throws Exception {
    try (TestEnsemble keepers = TestEnsemble.of(folder, 3)) {
      keepers.start(0, 1, 2);
      keepers.assertNothingLost(0, 1, 2);
      keepers.killProcesses(0);
      Path onceCurrent = keepers.get(0).copyDisk();
      keepers.get(0).wipeDisk();
      keepers.start(0);
      keepers.assertNothingLost(0);
      keepers.killProcesses(1);
      keepers.write(30, 0, 2);
      keepers.killProcesses(0, 2);
      keepers.get(0).restoreDisk(onceCurrent);
      keepers.start(0, 1);
      keepers.awaitPhase(1, Phase.JOINING);
      keepers.awaitPhase(0, Phase.WAITING);
      assertThat(keepers.missingAt(1)).isEmpty();
      keepers.start(2);
      keepers.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void itHoldsOnlyForThisDiskAtItsLastStateAndForAWhile() throws Exception {
    ServerAddress self = new ServerAddress(folder.getFileName().toString(), 1);
    Ensemble ensemble = Ensemble.foundedBy(List.of(self));
    var disk = new AtomicReference<>(new ServerStatus(Phase.WAITING, 5, 1, ensemble, ensemble, 0));
    var now = new AtomicReference<>(Instant.now());
    try (RestartMarker voucher = new RestartMarker(self, folder, disk::get, now::get)) {
      assertThat(voucher.holds()).isFalse();
      voucher.issue();
      assertThat(voucher.holds()).isTrue();

      ServerStatus beforeThePromise = disk.get();
      ServerStatus promised = new ServerStatus(Phase.WAITING, 5, 2, ensemble, ensemble, 0);
      disk.set(promised);
      voucher.renew();
      disk.set(beforeThePromise);
      assertThat(voucher.holds()).isFalse();
      disk.set(promised);

      now.updateAndGet(time -> time.plus(RestartMarker.VALIDITY));
      assertThat(voucher.holds()).isFalse();
      voucher.renew();
      assertThat(voucher.holds()).isTrue();

      Files.writeString(folder.resolve("id"), "7");
      assertThat(voucher.holds()).isFalse();
      voucher.revoke();
      assertThat(RestartMarker.fileOf(self)).doesNotExist();
    }
  }
}
