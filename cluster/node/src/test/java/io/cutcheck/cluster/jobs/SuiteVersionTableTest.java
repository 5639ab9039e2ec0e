package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class SuiteVersionTableTest {
  @Test
  void aVersionOfAVersionTakesNoName() {
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          var versions = new SuiteVersionTable(catalog);
          versions.put("nightly", "first");
          SuiteVersion draft = SuiteVersion.draft("nightly", "own");

          assertThat(versions.put(draft.exactName() + "@v1", "other")).isEmpty();
          assertThat(versions.put("nightly@v2@v1", "other")).isEmpty();
          assertThat(catalog.suites().names()).containsExactly("nightly");
          assertThat(versions.draft("nightly", "own").orElseThrow().version()).isEqualTo(draft);
        });
  }
}
