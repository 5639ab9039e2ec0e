package io.cutcheck.cluster.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.simulation.Replays;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class LogHistoriesTest {
  @Test
  void nothingThatAClientSawIsLostWhateverFails() {
    SimulatedCluster.playMany(40, new LogHistory());
  }

  @Test
  void aSeedRepeatsItsHistoryInAnotherProcess(@TempDir Path folder) throws Exception {
    assertThat(Replays.inAnotherJvm(LogHistory.class, 3, folder))
        .isEqualTo(Replays.here(LogHistory.class, 3));
  }
}
