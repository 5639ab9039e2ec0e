package io.cutcheck.previous.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.VersionedTree;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A run's records are copied out as a manifest, and back in. */
class CatalogArchiveTest {
  private static final CheckId CHECK = new CheckId("run", "suite");

  private Catalog catalog;

  @BeforeEach
  void upload() throws Unavailable {
    catalog = LaggingSession.open(new VersionedTree());
    Records.upload(catalog, CHECK, 1);
  }

  @Test
  void anEmptyCatalogGetsAllChecksBackAndItsOwnNodeGetsTheOpenJobs() throws Unavailable {
    for (int i = 0; i < 25; i++) {
      catalog
          .change(catalog.runs().read("run"))
          .add(CheckId.adHoc("run", "q" + i), Records.report("n"))
          .commit();
    }
    Catalog empty = LaggingSession.open(new VersionedTree());

    restore(empty, manifest());

    assertThat(empty.archive().manifest("run").orElseThrow())
        .usingRecursiveComparison()
        .ignoringFields("catalog", "created")
        .isEqualTo(manifest());
    assertThat(empty.archive().manifest("run").orElseThrow().catalog()).isEqualTo(empty.id());
    assertThat(empty.batches().runs("night")).containsExactly("run");
    assertThat(empty.queues().of("n9")).extracting(QueueTable.Queued::id).containsExactly(CHECK);
  }

  @Test
  void anOlderManifestIsCoveredByALaterOneAndUndoesNothing() throws Unavailable {
    setPinned(true);
    RunManifest pinned = manifest();
    setPinned(false);
    RunManifest unpinned = manifest();
    Records.update(catalog, CHECK, Records.report("n"));
    RunManifest decided = manifest();

    assertThat(pinned.isCoveredBy(unpinned) && unpinned.isCoveredBy(decided)).isTrue();
    assertThat(unpinned.isCoveredBy(pinned) || decided.isCoveredBy(unpinned)).isFalse();
    restore(catalog, pinned);
    assertThat(manifest()).isEqualTo(decided);
  }

  @Test
  void aDeletedRunDoesNotCoverALaterOneWithTheSameLogs() throws Unavailable {
    RunManifest deleted = manifest();
    catalog.deleteRun("run");
    Records.upload(catalog, CHECK, 2);

    assertThat(manifest().isCoveredBy(deleted)).isFalse();
    assertThat(catalog.tombstones().contains(deleted)).isTrue();
    assertThat(catalog.tombstones().contains(manifest())).isFalse();
  }

  @Test
  void aSuiteWhoseNameHasAnotherTextNowIsReportedAndLeftAlone() throws Unavailable {
    assertThat(catalog.archive().restoreSuites(Map.of("suite", "other", "new", "text")))
        .containsExactly("suite");
    assertThat(catalog.suites().read("suite")).contains("text");
    assertThat(catalog.suites().read("new")).contains("text");
  }

  @Test
  void theLaterOfACancellationAndAResumptionComesBack() throws Unavailable {
    var states = new ArrayList<>(List.of(manifest()));
    for (int turn = 0; turn < 2; turn++) {
      CheckRecord open = Records.job("n1").withStatuses("r");
      Records.update(catalog, CHECK, turn == 0 ? open.withStatuses("c").with(null) : open);
      states.add(manifest());
    }
    Catalog restored = LaggingSession.open(new VersionedTree());

    for (int at = 0; at < states.size(); at++) {
      restore(restored, states.get(at));
      restore(restored, states.get(Math.max(0, at - 1)));
      assertThat(restored.checks().read(CHECK).orElseThrow().record().hasCancelledVerdicts())
          .isEqualTo(at == 1);
    }
    assertThat(states.get(1).isCoveredBy(states.get(0))).isFalse();
    assertThat(states.get(1).isCoveredBy(states.get(2))).isTrue();
  }

  @Test
  void aCancellationComesBackThoughTheCheckHasGotFurtherVerdictsSince() throws Unavailable {
    Catalog restored = LaggingSession.open(new VersionedTree());
    restore(restored, manifest());
    Records.update(restored, CHECK, Records.report("nr").with(Records.job("n1").claim()));
    Records.update(catalog, CHECK, Records.job("n1").withStatuses("cc").with(null));
    assertThat(manifest().isCoveredBy(restored.archive().manifest("run").orElseThrow())).isFalse();

    restore(restored, manifest());

    CheckRecord record = restored.checks().read(CHECK).orElseThrow().record();
    assertThat(record.statuses()).isEqualTo("nc");
    assertThat(record.finished()).isTrue();
    assertThat(manifest().isCoveredBy(restored.archive().manifest("run").orElseThrow())).isTrue();
  }

  private RunManifest manifest() throws Unavailable {
    return catalog.archive().manifest("run").orElseThrow();
  }

  private void setPinned(boolean pinned) throws Unavailable {
    RunEntry run = catalog.runs().read("run");
    catalog
        .change(run)
        .put(run.record().with(run.record().annotations().withPinned(pinned)))
        .commit();
  }

  private static void restore(Catalog into, RunManifest manifest) throws Unavailable {
    Set<String> clashes = into.archive().restoreSuites(manifest.suites());
    while (into.archive().restoreSome(into.runs().read("run"), manifest, clashes, "n9").orElse(null)
        instanceof RunTransaction change) {
      assertThat(change.commit()).isTrue();
    }
  }
}
