package io.cutcheck.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.zookeeper.ServerHistory.Mark;
import io.cutcheck.cluster.zookeeper.ServerStatus.Phase;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.Vote;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A vote carries its server's list of servers, which may be that of another history. */
class ForeignVoteTest {
  private static final long EPOCH = 1L << 32;

  @Test
  void aListThatNoServerOfThisHistoryHasIsNotTakenOver(@TempDir Path folder) throws Exception {
    List<ServerAddress> servers = servers(FreePorts.freeBlock(4 * ServerAddress.PORTS));
    Ensemble founders = Ensemble.foundedBy(servers.subList(0, 3));
    var foreign = new Ensemble(9 * EPOCH, Ensemble.foundedBy(servers).servers());
    QuorumPeerConfig.setReconfigEnabled(true);
    try (DataDirectory disk = DataDirectory.open(folder, founders)) {
      var check = new RecoveryCheck(servers.getFirst(), disk.status(Phase.WAITING), Map.of());
      var peer = new GuardedQuorumPeer(disk, new StatusProtocol(Optional.empty()), founders, check);
      peer.setCurrentVote(new Vote(1, 0));

      peer.processReconfig(foreign.verifier(), null, null, false);

      assertThat(disk.epochs().committed()).isEqualTo(founders);
      assertThat(Ensemble.of(peer.getQuorumVerifier())).isEqualTo(founders);
    }
  }

  @Test
  void onlyADiskOfThisHistoryVouchesForOne() {
    List<ServerAddress> servers = servers(1000);
    Ensemble founders = Ensemble.foundedBy(servers.subList(0, 3));
    var later = new Ensemble(EPOCH + 5, Ensemble.foundedBy(servers).servers());
    ServerStatus own = disk(founders, 1);
    for (long mark : List.of(1, 2)) {
      var others = Map.of(servers.get(1), own, servers.get(2), disk(later, mark));
      assertThat(new EnsembleSurvey(servers.getFirst(), own, others, founders).knowsOf(later))
          .isEqualTo(mark == 1);
    }
  }

  private static List<ServerAddress> servers(int firstPort) {
    return IntStream.range(0, 4)
        .mapToObj(k -> new ServerAddress("127.0.0.1", firstPort + k * ServerAddress.PORTS))
        .toList();
  }

  private static ServerStatus disk(Ensemble ensemble, long mark) {
    var history = new ServerHistory(List.of(new Mark(mark, EPOCH + 1, 0)), EPOCH + 9);
    return new ServerStatus(Phase.JOINING, EPOCH + 9, 1, ensemble, ensemble, 0, history, true);
  }
}
