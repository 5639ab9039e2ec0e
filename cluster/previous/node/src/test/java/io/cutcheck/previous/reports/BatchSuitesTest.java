package io.cutcheck.previous.reports;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CatalogJson;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.CheckTiming;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.previous.catalog.RunTransaction;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Two nights that share a run, stored as older nodes store them: with no binding. */
@Isolated
class BatchSuitesTest {
  private static final List<String> BOTH = List.of("s@v2", "s");
  private static final CheckRecord REPORT =
      new CheckRecord(null, null, Sha256.of(new byte[1]), "n", false);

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

  /** The manifest is of an older node, and so lacks the order. */
  @Test
  void withoutOneItsBareNameIsNotThatWhichAnotherNightHasBound() {
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          upload(catalog, "shared", "mon", "s");
          upload(catalog, "shared", "tue", "s@v2");
          catalog.bindings().bind("tue", "s", "s@v2");
          assertThat(new BatchSuites(catalog).likeliest("mon", "s")).containsExactly("s");

          ObjectNode older = CatalogJson.MAPPER.valueToTree(manifest(catalog));
          older.remove("askedBefore");
          rebuild(catalog, CatalogJson.MAPPER.convertValue(older, RunManifest.class));

          for (int times = 0; times < 2; times++) {
            assertThat(new BatchSuites(catalog).all("mon"))
                .containsExactlyInAnyOrderElementsOf(BOTH);
            assertThat(new BatchSuites(catalog).likeliest("mon", "s")).containsExactly("s");
            rebuild(catalog, manifest(catalog));
          }
        });
  }

  @Test
  void norThatWhichALaterNightHasNotBoundEither() {
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          upload(catalog, "shared", "mon", "s");
          upload(catalog, "shared", "tue", "s@v2");

          for (int times = 0; times < 3; times++) {
            assertThat(new BatchSuites(catalog).likeliest("mon", "s")).containsExactly("s");
            assertEachHasItsOwn(catalog);
            rebuild(catalog, manifest(catalog));
          }
        });
  }

  /** One run is rebuilt after each call, from a stale manifest too, and its twin never is. */
  @Test
  void rebuildsChangeNoNightsVersionsWhateverTheRunJoinsLeavesAndIsAsked() {
    SimulatedCluster.playMany(
        20,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          upload(catalog, "shared", "shared0", "s");
          upload(catalog, "twin", "twin0", "s");
          var versions = new ArrayList<>(List.of("s"));
          for (int call = 2; call < 30; call++) {
            RunManifest stale = manifest(catalog);
            int night = cluster.random().nextInt(4);
            boolean asks = cluster.random().nextBoolean();
            boolean leaves = cluster.random().nextInt(5) == 0;
            for (String name : List.of("shared", "twin")) {
              RunEntry run = catalog.runs().read(name);
              RunRecord record = run.record();
              var change =
                  catalog
                      .change(run)
                      .put(
                          leaves && record.batches().contains(name + night)
                              ? record.without(name + night)
                              : record.renewed(0, name + night));
              if (asks) {
                change.add(new CheckId(name, "s@v" + call), REPORT);
              }
              assertThat(change.commit()).isTrue();
            }
            versions.add("s@v" + call);
            RunManifest latest = manifest(catalog);
            boolean onlyGrew = !leaves && latest.record().annotations().leftBatches().isEmpty();
            rebuild(catalog, onlyGrew && call % 2 == 0 ? stale : latest, latest);

            var suites = new BatchSuites(catalog);
            for (int each = 0; each < 4; each++) {
              assertThat(suites.all("shared" + each)).isEqualTo(suites.all("twin" + each));
              assertThat(suites.ofNight("shared" + each, versions))
                  .isEqualTo(suites.ofNight("twin" + each, versions));
            }
          }
        });
  }

  /** Neither leaves an entry, as with a 2.0 node. */
  @Test
  void aCheckAndAJoinAtTheSameMomentDoNotMissEachOther() {
    assertThat(mondayIsSpared(false, false)).isTrue();
    assertThat(mondayIsSpared(true, false)).isTrue();
  }

  @Test
  void notEvenIfTheLaterBatchIsThenDeleted() {
    assertThat(mondayIsSpared(false, true)).isTrue();
    assertThat(mondayIsSpared(true, true)).isTrue();
  }

  /** Whether the failures of a check that Tuesday has asked would not count for Monday. */
  private static boolean mondayIsSpared(boolean atOnce, boolean deleted) {
    var spared = new AtomicBoolean();
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          var suites = new BatchSuites(catalog);
          catalog.bindings().bind("mon", "s", "s");
          upload(catalog, "first", "mon", "s");
          cluster.clock().sleep(Duration.ofMinutes(1));
          upload(catalog, "shared", "tue", "other");
          suites.beforeJoining("shared", "mon", null);
          if (atOnce) {
            suites.beforeAsking(List.of("shared"), "s", "tue");
          }
          RunEntry run = catalog.runs().read("shared");
          catalog.change(run).put(run.record().renewed(0, "mon")).commit();
          if (!atOnce) {
            suites.beforeAsking(List.of("shared"), "s", "tue");
          }
          upload(catalog, "shared", "tue", "s");
          if (deleted) {
            run = catalog.runs().read("shared");
            catalog.change(run).put(run.record().without("tue")).commit();
          }
          spared.set(
              CheckTiming.ofShared(catalog, "mon", "s", List.of("shared")).getFirst().isInDoubt());
        });
    return spared.get();
  }

  @Test
  void aDeletedNightsCheckDoesNotBecomeThatOfTheNightBefore() {
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          var suites = new BatchSuites(catalog);
          upload(catalog, "shared", "mon", "s");
          suites.beforeAsking(List.of("shared"), "new", "tue");
          upload(catalog, "shared", "tue", "new");
          RunEntry run = catalog.runs().read("shared");
          catalog.change(run).put(run.record().without("tue")).commit();
          assertThat(suites.ofNight("mon", List.of("new"))).isEmpty();

          run = catalog.runs().read("shared");
          catalog.change(run).put(run.record().renewed(0, "tue")).commit();
          assertThat(suites.ofNight("mon", List.of("new"))).isEmpty();

          SharedRecords copy = catalog.archive().sharedRecords();
          RunManifest manifest = manifest(catalog);
          catalog.deleteRun("shared");
          catalog.batches().expire("mon", Long.MAX_VALUE);
          catalog.bindings().remove("mon");
          rebuild(catalog, manifest);
          catalog.archive().restore(copy);
          assertThat(suites.ofNight("mon", List.of("new"))).isEmpty();
          assertThat(suites.ofNight("mon", BOTH)).containsExactly("s");
        });
  }

  private static RunManifest manifest(Catalog catalog) throws Unavailable {
    return catalog.archive().manifest("shared").orElseThrow();
  }

  private static void rebuild(Catalog catalog, RunManifest... manifests) throws Unavailable {
    catalog.deleteRun("shared");
    for (RunManifest manifest : manifests) {
      while (catalog
              .archive()
              .restoreSome(catalog.runs().read("shared"), manifest, Set.of(), "a")
              .orElse(null)
          instanceof RunTransaction change) {
        change.commit();
      }
    }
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
    var change = catalog.change(run).put(record.renewed(0, batch));
    assertThat(change.add(new CheckId(name, suite), REPORT).commit()).isTrue();
  }
}
