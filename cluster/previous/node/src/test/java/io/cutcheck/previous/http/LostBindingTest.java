package io.cutcheck.previous.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.jobs.SuiteCache;
import io.cutcheck.previous.jobs.SuiteVersionTable;
import io.cutcheck.previous.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class LostBindingTest {
  private static final String SUITE = "[q]\nquery = 'possibly true'\n";

  @Test
  void anEditedSuitesBareNameMeansNothingInABatchThatARestoreHasSetBack() {
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          var versions = new SuiteVersionTable(catalog, Long.MAX_VALUE);
          var lookup =
              new ResourceLookup(catalog, new SuiteCache(catalog), versions, Long.MAX_VALUE);
          versions.add("plain", SUITE);
          versions.add("edited", SUITE);
          versions.add("edited", SUITE + "# again");
          var lost =
              new RunRecord(
                  Sha256.of(new byte[1]),
                  List.of("a"),
                  List.of("night"),
                  1,
                  1,
                  1,
                  true,
                  "2027-01-04T00:00:00Z",
                  0,
                  1);
          catalog.missing().note(List.of(RunManifest.of("lost", lost)), Duration.ofDays(1));

          assertThatExceptionOfType(Unavailable.class)
              .isThrownBy(() -> lookup.likelySuite("edited", "night"))
              .withMessageContaining("cluster rebuild");
          assertThat(lookup.likelySuite("edited@v1", "night").number()).isEqualTo(1);
          assertThat(lookup.likelySuite("plain", "night").number()).isEqualTo(1);
          assertThat(lookup.likelySuite("edited", "other").number()).isEqualTo(2);
        });
  }
}
