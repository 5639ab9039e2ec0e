package io.cutcheck.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutcheck.cluster.common.MachineMemory;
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
    assumeTrue(MachineMemory.exists());
  }

  @Test
  void withOneGoneForGoodTheOthersMayRestartInAnyWay() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      servers.start(0, 1, 2);
      servers.assertNothingLost(0, 1, 2);
      servers.kill(0);
      for (int[] victims : new int[][] {{1}, {2}, {1, 2}}) {
        servers.write(20, 1, 2);
        servers.killProcesses(victims);
        servers.start(victims);
        servers.assertNothingLost(1, 2);
      }
    }
  }

  @Test
  void aCurrentDiskBringsALaggingPeerUpToDate() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      servers.start(0, 1, 2);
      servers.assertNothingLost(0, 1, 2);
      servers.killProcesses(2);
      servers.write(30, 0, 1);
      servers.killProcesses(0, 1);
      servers.start(0, 2);
      servers.assertNothingLost(0, 2);
    }
  }

  /** The leader stays, so that the old disk differs from the current one only in its log. */
  @ParameterizedTest(name = "wiped: {0}")
  @ValueSource(booleans = {false, true})
  void aStaleDiskStillWaitsForTheWitness(boolean wipe) throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      servers.start(0, 1, 2);
      servers.assertNothingLost(0, 1, 2);
      int witness = servers.leader();
      int stale = (witness + 1) % 3;
      int lagging = (witness + 2) % 3;
      servers.killProcesses(lagging);
      Path old = servers.get(stale).copyDisk();
      servers.write(1, stale, witness);
      servers.killProcesses(stale, witness);
      if (wipe) {
        servers.get(stale).wipeDisk();
      } else {
        servers.get(stale).restoreDisk(old);
      }
      servers.start(lagging, stale);
      servers.awaitPhase(lagging, Phase.JOINING);
      servers.awaitPhase(stale, Phase.WAITING);
      assertThat(servers.missingAt(lagging)).isEmpty();
      assertThat(servers.missingAt(stale)).isEmpty();
      servers.start(witness);
      servers.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void aDiskThatWasCurrentOnceIsNotAfterALifeOnAnother() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      servers.start(0, 1, 2);
      servers.assertNothingLost(0, 1, 2);
      servers.killProcesses(0);
      Path onceCurrent = servers.get(0).copyDisk();
      servers.get(0).wipeDisk();
      servers.start(0);
      servers.assertNothingLost(0);
      servers.killProcesses(1);
      servers.write(30, 0, 2);
      servers.killProcesses(0, 2);
      servers.get(0).restoreDisk(onceCurrent);
      servers.start(0, 1);
      servers.awaitPhase(1, Phase.JOINING);
      servers.awaitPhase(0, Phase.WAITING);
      assertThat(servers.missingAt(1)).isEmpty();
      servers.start(2);
      servers.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void itHoldsOnlyForThisDiskAtItsLastStateAndForAWhile() throws Exception {
    ServerAddress self = new ServerAddress(folder.getFileName().toString(), 1);
    Ensemble ensemble = Ensemble.foundedBy(List.of(self));
    var disk = new AtomicReference<>(new ServerStatus(Phase.WAITING, 5, 1, ensemble, ensemble, 0));
    var now = new AtomicReference<>(Instant.now());
    try (RestartMarker marker = new RestartMarker(self, folder, disk::get, now::get)) {
      assertThat(marker.holds()).isFalse();
      marker.issue();
      assertThat(marker.holds()).isTrue();

      ServerStatus beforeThePromise = disk.get();
      ServerStatus promised = new ServerStatus(Phase.WAITING, 5, 2, ensemble, ensemble, 0);
      disk.set(promised);
      marker.renew();
      disk.set(beforeThePromise);
      assertThat(marker.holds()).isFalse();
      disk.set(promised);

      now.updateAndGet(time -> time.plus(RestartMarker.VALIDITY));
      assertThat(marker.holds()).isFalse();
      marker.renew();
      assertThat(marker.holds()).isTrue();

      Files.writeString(folder.resolve("id"), "7");
      assertThat(marker.holds()).isFalse();
      marker.revoke();
      assertThat(RestartMarker.fileOf(self)).doesNotExist();
    }
  }
}
