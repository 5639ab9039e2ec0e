package io.cutcheck.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.zookeeper.ServerStatus.Phase;
import io.cutcheck.testkit.Eventually;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keepers come back with disks that are whole, but old or blank. */
@Execution(ExecutionMode.CONCURRENT)
class OldDiskTest {
  private static final int LAGGING = 0;
  private static final int STALE = 1;
  private static final int WITNESS = 2;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  /** Leaves the last writes with the witness alone, which is down, and the other two running. */
  private static void loseWritesFromOneDiskWhileAPeerLags(TestEnsemble keepers, boolean wipe)
      throws Exception {
    keepers.start(0, 1, 2);
    keepers.write(20, 0, 1, 2);
    keepers.assertNothingLost(0, 1, 2);
    Path old = keepers.get(STALE).copyDisk();
    keepers.kill(LAGGING);
    keepers.write(30, STALE, WITNESS);
    keepers.kill(STALE, WITNESS);
    if (wipe) {
      keepers.get(STALE).wipeDisk();
    } else {
      keepers.get(STALE).restoreDisk(old);
    }
    keepers.start(LAGGING, STALE);
  }

  @Test
  void canaryZooKeeperAloneLosesTheWrites() throws Exception {
    try (TestEnsemble keepers = TestEnsemble.stock(folder, 3)) {
      loseWritesFromOneDiskWhileAPeerLags(keepers, false);
      assertThat(keepers.awaitMissingAt(STALE)).hasSize(30);
    }
  }

  @ParameterizedTest(name = "wiped: {0}")
  @ValueSource(booleans = {false, true})
  void aStaleDiskAndALaggingPeerWaitForTheWitness(boolean wipe) throws Exception {
    try (TestEnsemble keepers = TestEnsemble.of(folder, 3)) {
      loseWritesFromOneDiskWhileAPeerLags(keepers, wipe);
      keepers.awaitPhase(LAGGING, Phase.WAITING);
      keepers.awaitPhase(STALE, Phase.WAITING);
      assertThat(keepers.missingAt(STALE)).isEmpty();
      keepers.start(WITNESS);
      keepers.assertNothingLost(0, 1, 2);
    }
  }

  /** The lagging keeper never restarts, so it trusts itself and votes. */
  @Test
  void aStaleDiskLendsNoVoteToAPeerThatWasOnlyPaused() throws Exception {
    try (TestEnsemble keepers = TestEnsemble.of(folder, 3)) {
      keepers.start(0, 1, 2);
      keepers.write(20, 0, 1, 2);
      keepers.assertNothingLost(0, 1, 2);
      int lagging = keepers.leader();
      int stale = (lagging + 1) % 3;
      int witness = (lagging + 2) % 3;
      Path old = keepers.get(stale).copyDisk();
      keepers.get(lagging).pause();
      keepers.write(30, stale, witness);
      keepers.kill(stale, witness);
      keepers.get(stale).restoreDisk(old);
      keepers.start(stale);
      keepers.get(lagging).resume();
      keepers.awaitPhase(stale, Phase.WAITING);
      keepers.awaitPhase(lagging, Phase.JOINING);
      assertThat(keepers.missingAt(stale)).isEmpty();
      assertThat(keepers.missingAt(lagging)).isEmpty();
      keepers.start(witness);
      keepers.assertNothingLost(0, 1, 2);
    }
  }

  /** All three have compared their disks, and then the only one with the writes stops. */
  @Test
  void theWitnessDiesWhileTheOthersCatchUp() throws Exception {
    try (TestEnsemble keepers = TestEnsemble.of(folder, 3)) {
      loseWritesFromOneDiskWhileAPeerLags(keepers, false);
      keepers.kill(LAGGING, STALE);
      // The witness answers, and says that it runs, but is never heard in an election.
      keepers.start(WITNESS);
      keepers.awaitPhase(WITNESS, Phase.WAITING);
      ServerStatus witness = keepers.standing(WITNESS).orElseThrow();
      keepers.kill(WITNESS);
      try (var _ = lastWords(keepers.address(WITNESS), witness)) {
        keepers.start(LAGGING, STALE);
        keepers.awaitPhase(LAGGING, Phase.JOINING);
        keepers.awaitPhase(STALE, Phase.JOINING);
      }
      Eventually.holds("a refusal", () -> keepers.get(STALE).log().contains("may lack writes"));
      assertThat(keepers.missingAt(LAGGING)).isEmpty();
      keepers.start(WITNESS);
      keepers.assertNothingLost(0, 1, 2);
    }
  }

  private static ServerSocket lastWords(ServerAddress at, ServerStatus was) throws Exception {
    ServerStatus running =
        new ServerStatus(
            Phase.JOINING, was.position(), was.acceptedEpoch(), was.committed(), was.proposed(), 0);
    return new StatusProtocol(Optional.empty())
        .serve(new InetSocketAddress(at.host(), at.standingPort()), () -> Optional.of(running));
  }

  @Test
  void fourOfFiveRecoverFromAFullOutageThoughOneIsStale() throws Exception {
    try (TestEnsemble keepers = TestEnsemble.of(folder, 5)) {
      keepers.start(0, 1, 2, 3, 4);
      keepers.write(20, 0, 1, 2, 3, 4);
      keepers.assertNothingLost(0, 1, 2, 3, 4);
      Path old = keepers.get(2).copyDisk();
      keepers.kill(0, 1);
      keepers.write(30, 2, 3, 4);
      keepers.kill(2, 3, 4);
      keepers.get(2).restoreDisk(old);
      keepers.start(0, 1, 2);
      keepers.awaitPhase(2, Phase.WAITING);
      assertThat(keepers.missingAt(0)).isEmpty();
      keepers.start(3);
      keepers.assertNothingLost(0, 1, 2, 3);
    }
  }
}
