package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class SuiteCacheTest {
  @Test
  void aNameThatGetsAnotherTextAfterARestoreIsReadAgain() {
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          var suites = new SuiteCache(catalog);
          long backup = cluster.zooKeeper().backUp();
          catalog.suites().put("nightly", "[before]\nquery = \"possibly true\"");
          suites.suite("nightly");

          cluster.zooKeeper().restore(backup);
          catalog.suites().put("nightly", "[after]\nquery = \"possibly false\"");

          assertThat(suites.suite("nightly").orElseThrow().questions().getFirst().name())
              .isEqualTo("after");
        });
  }
}
