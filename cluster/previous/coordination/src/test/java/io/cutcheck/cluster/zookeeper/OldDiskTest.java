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

/** Servers come back with disks that are whole, but old or blank. */
@Execution(ExecutionMode.CONCURRENT)
class OldDiskTest {
  private static final int LAGGING = 0;
  private static final int STALE = 1;
  private static final int WITNESS = 2;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  /** Leaves the last writes with the witness alone, which is down, and the other two running. */
  private static void loseWritesFromOneDiskWhileAPeerLags(TestEnsemble servers, boolean wipe)
      throws Exception {
    servers.start(0, 1, 2);
    servers.write(20, 0, 1, 2);
    servers.assertNothingLost(0, 1, 2);
    Path old = servers.get(STALE).copyDisk();
    servers.kill(LAGGING);
    servers.write(30, STALE, WITNESS);
    servers.kill(STALE, WITNESS);
    if (wipe) {
      servers.get(STALE).wipeDisk();
    } else {
      servers.get(STALE).restoreDisk(old);
    }
    servers.start(LAGGING, STALE);
  }

  @Test
  void canaryZooKeeperAloneLosesTheWrites() throws Exception {
    try (TestEnsemble servers = TestEnsemble.stock(folder, 3)) {
      loseWritesFromOneDiskWhileAPeerLags(servers, false);
      assertThat(servers.awaitMissingAt(STALE)).hasSize(30);
    }
  }

  @ParameterizedTest(name = "wiped: {0}")
  @ValueSource(booleans = {false, true})
  void aStaleDiskAndALaggingPeerWaitForTheWitness(boolean wipe) throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      loseWritesFromOneDiskWhileAPeerLags(servers, wipe);
      servers.awaitPhase(LAGGING, Phase.WAITING);
      servers.awaitPhase(STALE, Phase.WAITING);
      assertThat(servers.missingAt(STALE)).isEmpty();
      servers.start(WITNESS);
      servers.assertNothingLost(0, 1, 2);
    }
  }

  /** The lagging server never restarts, so it trusts itself and votes. */
  @Test
  void aStaleDiskLendsNoVoteToAPeerThatWasOnlyPaused() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      servers.start(0, 1, 2);
      servers.write(20, 0, 1, 2);
      servers.assertNothingLost(0, 1, 2);
      int lagging = servers.leader();
      int stale = (lagging + 1) % 3;
      int witness = (lagging + 2) % 3;
      Path old = servers.get(stale).copyDisk();
      servers.get(lagging).pause();
      servers.write(30, stale, witness);
      servers.kill(stale, witness);
      servers.get(stale).restoreDisk(old);
      servers.start(stale);
      servers.get(lagging).resume();
      servers.awaitPhase(stale, Phase.WAITING);
      servers.awaitPhase(lagging, Phase.JOINING);
      assertThat(servers.missingAt(stale)).isEmpty();
      assertThat(servers.missingAt(lagging)).isEmpty();
      servers.start(witness);
      servers.assertNothingLost(0, 1, 2);
    }
  }

  /** All three have compared their disks, and then the only one with the writes stops. */
  @Test
  void theWitnessDiesWhileTheOthersCatchUp() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      loseWritesFromOneDiskWhileAPeerLags(servers, false);
      servers.kill(LAGGING, STALE);
      // The witness answers, and says that it runs, but is never heard in an election.
      servers.start(WITNESS);
      servers.awaitPhase(WITNESS, Phase.WAITING);
      ServerStatus witness = servers.status(WITNESS).orElseThrow();
      servers.kill(WITNESS);
      try (var _ = lastWords(servers.address(WITNESS), witness)) {
        servers.start(LAGGING, STALE);
        servers.awaitPhase(LAGGING, Phase.JOINING);
        servers.awaitPhase(STALE, Phase.JOINING);
      }
      Eventually.holds("a refusal", () -> servers.get(STALE).log().contains("may lack writes"));
      assertThat(servers.missingAt(LAGGING)).isEmpty();
      servers.start(WITNESS);
      servers.assertNothingLost(0, 1, 2);
    }
  }

  private static ServerSocket lastWords(ServerAddress at, ServerStatus was) throws Exception {
    ServerStatus running =
        new ServerStatus(
            Phase.JOINING, was.position(), was.acceptedEpoch(), was.committed(), was.proposed(), 0);
    return new StatusProtocol(Optional.empty())
        .serve(new InetSocketAddress(at.host(), at.statusPort()), () -> Optional.of(running));
  }

  @Test
  void fourOfFiveRecoverFromAFullOutageThoughOneIsStale() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 5)) {
      servers.start(0, 1, 2, 3, 4);
      servers.write(20, 0, 1, 2, 3, 4);
      servers.assertNothingLost(0, 1, 2, 3, 4);
      Path old = servers.get(2).copyDisk();
      servers.kill(0, 1);
      servers.write(30, 2, 3, 4);
      servers.kill(2, 3, 4);
      servers.get(2).restoreDisk(old);
      servers.start(0, 1, 2);
      servers.awaitPhase(2, Phase.WAITING);
      assertThat(servers.missingAt(0)).isEmpty();
      servers.start(3);
      servers.assertNothingLost(0, 1, 2, 3);
    }
  }
}
