package io.cutcheck.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.zookeeper.ServerStatus.Phase;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whether a new leader keeps the sessions. */
class SessionEnderTest {
  /**
   * A letter for each server: current, unsure, of an older version, blank, or down. Or current, but
   * ahead of the leader, or of a history that forked from its.
   */
  @ParameterizedTest
  @CsvSource({
    "c, true",
    "u, false",
    "ccd, true",
    "ccu, true",
    "uoo, false",
    "cod, false",
    "cud, false",
    "cbb, false",
    "uuu, false",
    "cccdd, true",
    "ccudd, false",
    "ccbbb, false",
    "cca, true",
    "cua, false",
    "ccuua, false",
    "ccuuf, false"
  })
  void onlyIfMostDisksAreKnownToBeCurrent(String disks, boolean kept) throws Exception {
    var ensemble =
        Ensemble.foundedBy(
            IntStream.range(0, disks.length())
                .mapToObj(k -> new ServerAddress("h", k + 1))
                .toList());
    assertThat(
            SessionEnder.mostAreCurrent(
                status('c', ensemble).orElseThrow(),
                1,
                server -> status(disks.charAt(server.port() - 1), ensemble)))
        .isEqualTo(kept);
  }

  private static Optional<ServerStatus> status(char disk, Ensemble all) {
    var history = new ServerHistory(List.of(new ServerHistory.Mark(disk == 'f' ? 2 : 1, 1, 0)), 1);
    return Optional.ofNullable(
        switch (disk) {
          case 'd' -> null;
          case 'b' -> ServerStatus.blank(Phase.DAMAGED, all);
          case 'o' -> new ServerStatus(Phase.JOINING, 1, 1, all, all, 1);
          case 'a' -> new ServerStatus(Phase.FOLLOWING, 2, 1, all, all, 1, history, true);
          default -> new ServerStatus(Phase.JOINING, 1, 1, all, all, 1, history, disk != 'u');
        });
  }
}
