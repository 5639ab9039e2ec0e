package io.cutcheck.previous.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.jobs.SuiteCache;
import io.cutcheck.previous.jobs.SuiteLoans;
import io.cutcheck.previous.jobs.SuiteVersion;
import io.cutcheck.previous.jobs.SuiteVersionTable;
import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.view.digest.NightVersions.Wordings;
import io.cutcheck.view.issues.NightFailures;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader asks for nights whose versions of a suite would not fit in the heap all at once. */
@Isolated
class ManyVersionsTest {
  private static final int VERSIONS = 24;
  private static final String LONG_COMMENT = "#" + "-".repeat(200_000) + "\n";

  @ParameterizedTest
  @ValueSource(ints = {1, VERSIONS})
  void allRunsAreCounted(int nights) {
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          for (int i = 1; i <= VERSIONS; i++) {
            String stored = SuiteVersion.ofStoredName("s@v" + i).storedName();
            catalog.suites().put(stored, LONG_COMMENT + "[q]\nquery = 'possibly 0 > " + i + "'");
            addCheckedRun(catalog, "r" + i, "night" + i % nights, stored);
          }
          var clock = cluster.clock();
          var suites = new SuiteCache(catalog);
          var issues =
              new IssueService(
                  catalog,
                  new BatchHistory(catalog, new DigestBuilder(catalog, null, clock), clock),
                  new SuiteVersionTable(catalog, SuiteVersionTable.LEAST_SPACE_BYTES),
                  name -> new NamedSuite(name, name, suites.suite(name).orElseThrow()),
                  clock);

          SuiteLoans.during(
              () ->
                  assertThat(
                          issues.nights(catalog.batches().list(), "s", Wordings.ALL, Duration.ZERO))
                      .extracting(NightFailures::runs)
                      .isEqualTo(Collections.nCopies(nights, VERSIONS / nights)));
        });
  }

  private static void addCheckedRun(Catalog catalog, String run, String batch, String suite)
      throws Unavailable {
    var record =
        new RunRecord(
            Sha256.of(new byte[1]), List.of("a"), List.of(batch), 1, 1, 1, true, "", 0, 1);
    var passed = new CheckRecord(null, null, Sha256.of(new byte[2]), "n", false);
    var change = catalog.change(catalog.runs().read(run)).put(record);
    assertThat(change.add(new CheckId(run, suite), passed).commit()).isTrue();
  }
}
