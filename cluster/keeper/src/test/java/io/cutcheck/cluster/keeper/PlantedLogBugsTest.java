package io.cutcheck.cluster.keeper;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Isolated
@Tag("long")
class PlantedLogBugsTest {
  @ParameterizedTest
  @EnumSource(PlantedBug.class)
  void theHistoriesFind(PlantedBug bug) {
    var history = new LogHistory(List.of(SimulatedLog.Home.DISKS), Set.of(bug));
    assertThatThrownBy(() -> SimulatedCluster.playMany(300, history))
        .isInstanceOf(AssertionError.class);
  }
}
