package io.cutcheck.previous.services;

import static io.cutcheck.previous.services.SimulatedNight.SUITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.jobs.SuiteVersionTable;
import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.previous.simulation.SimulatedNode;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Versions of a suite that the catalog has lost, and that no starting node has put back yet. */
@Isolated
class LostVersionsTest {
  @Test
  void anEditTakesNoneOfTheirNames() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          try (var night = new SimulatedNight(cluster, 3, SimulatedNight.PAYMENTS, 1)) {
            long backup = cluster.zooKeeper().backUp();
            edit(night.worker("n0").node(), "second");
            edit(night.worker("n0").node(), "third");
            cluster.zooKeeper().replaceTree(backup);

            assertThat(edit(night.worker("n1").node(), "latest")).isEqualTo(SUITE + "@v4");
          }
        });
  }

  private static String edit(SimulatedNode node, String question)
      throws IOException, InterruptedException {
    return node.call(
        () -> {
          Catalog catalog = node.catalog();
          catalog.catchUp();
          String text = "[" + question + "]\nquery = 'possibly false'\n";
          return new SuiteVersionTable(catalog, 1 << 20).add(SUITE, text).version().exactName();
        });
  }
}
