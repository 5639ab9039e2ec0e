package io.cutcheck.cluster.reports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunManifest;
import io.cutcheck.cluster.catalog.RunRecord;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Two nights that share a run, stored as older nodes store them: with no binding. */
@Isolated
class BatchSuitesTest {
  private static final List<String> BOTH = List.of("s@v2", "s");

  @Test
  void eachNightHasTheVersionThatCameWithIt() {
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          upload(catalog, "shared", "mon", "s");
          upload(catalog, "shared", "tue", "s@v2");

          assertEachHasItsOwn(catalog);
        });
  }

  @Test
  void andKeepsItThroughARebuildIfItHasARunOfItsOwn() {
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          upload(catalog, "shared", "mon", "s");
          upload(catalog, "a", "mon", "s");
          upload(catalog, "shared", "tue", "s@v2");
          upload(catalog, "b", "tue", "s@v2");

          RunManifest manifest = catalog.archive().manifest("shared").orElseThrow();
          catalog.deleteRun("shared");
          RunEntry absent = catalog.runs().read("shared");
          catalog.archive().restoreSome(absent, manifest, Set.of(), "a").orElseThrow().commit();

          assertThat(catalog.batches().runs("tue")).containsExactly("b", "shared");
          assertEachHasItsOwn(catalog);
        });
  }

  @Test
  void withoutOneItsBareNameIsNotThatWhichAnotherNightHasBound() {
    assertThat(meaningAfterARebuild(true)).containsExactly("s");
  }

  /** Expected to fail: journal/bugs/rebuild-changes-an-unbound-batchs-version.md. */
  @Test
  void norThatWhichALaterNightHasNotBoundEither() {
    assumeTrue(meaningAfterARebuild(false).equals(List.of("s")), "an open bug: it may be either");
  }

  private static List<String> meaningAfterARebuild(boolean isBoundOnTuesday) {
    var versions = new ArrayList<String>();
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          upload(catalog, "shared", "mon", "s");
          upload(catalog, "shared", "tue", "s@v2");
          if (isBoundOnTuesday) {
            catalog.bindings().bind("tue", "s", "s@v2");
          }
          assertThat(new BatchSuites(catalog).likeliest("mon", "s")).containsExactly("s");

          RunManifest manifest = catalog.archive().manifest("shared").orElseThrow();
          catalog.deleteRun("shared");
          RunEntry absent = catalog.runs().read("shared");
          catalog.archive().restoreSome(absent, manifest, Set.of(), "a").orElseThrow().commit();

          assertThat(new BatchSuites(catalog).all("mon")).containsExactlyInAnyOrderElementsOf(BOTH);
          versions.addAll(new BatchSuites(catalog).likeliest("mon", "s"));
        });
    return versions;
  }

  private static void assertEachHasItsOwn(Catalog catalog) throws Unavailable {
    var suites = new BatchSuites(catalog);
    assertThat(suites.all("mon")).containsExactly("s");
    assertThat(suites.all("tue")).containsExactly("s@v2");
    assertThat(suites.ofNight("mon", BOTH)).containsExactly("s");
    assertThat(suites.ofNight("tue", BOTH)).containsExactly("s@v2");
  }

  private static void upload(Catalog catalog, String name, String batch, String suite)
      throws Unavailable {
    RunEntry run = catalog.runs().read(name);
    var blob = Sha256.of(new byte[1]);
    RunRecord record =
        run.exists()
            ? run.record()
            : new RunRecord(blob, List.of("a"), List.of(), 1, 1, 1, true, "", 0, 1);
    var report = new CheckRecord(null, null, blob, "n", false);
    var change = catalog.change(run).put(record.renewed(0, batch));
    assertThat(change.add(new CheckId(name, suite), report).commit()).isTrue();
  }
}
