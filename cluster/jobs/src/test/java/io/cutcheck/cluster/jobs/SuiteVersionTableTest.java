package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Znode;
import io.cutcheck.cluster.catalog.ZnodeOp;
import io.cutcheck.cluster.catalog.ZnodeTree;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.VersionedTree;
import java.io.Closeable;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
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
          var versions = new SuiteVersionTable(catalog, Long.MAX_VALUE);
          versions.put("nightly", "first");
          SuiteVersion draft = SuiteVersion.draft("nightly", "own");

          assertThat(versions.put(draft.exactName() + "@v1", "other")).isEmpty();
          assertThat(versions.put("nightly@v2@v1", "other")).isEmpty();
          // No edit could follow this one.
          assertThat(versions.put("last@v999999999", "other")).isEmpty();
          assertThat(catalog.suites().names()).containsExactly("nightly");
          assertThat(versions.draft("nightly", "own").orElseThrow().version()).isEqualTo(draft);
        });
  }

  @Test
  void theNewestDraftIsTheLastToBeStoredWhateverTheClockSaid() throws Unavailable {
    var catalog = new Catalog(new ClockGoingBack(new VersionedTree()), Clock.SYSTEM);
    catalog.open();
    var versions = new SuiteVersionTable(catalog, Long.MAX_VALUE);
    versions.put("nightly", "first");
    SuiteVersion earlier = versions.draft("nightly", "earlier").orElseThrow().version();
    SuiteVersion later = versions.draft("nightly", "later").orElseThrow().version();

    assertThat(versions.preferred("nightly", List.of(earlier.storedName(), later.storedName())))
        .contains(later);
  }

  private record ClockGoingBack(VersionedTree tree) implements ZnodeTree {
    @Override
    public long session() {
      return 1;
    }

    @Override
    public List<Optional<Znode>> read(List<String> paths) {
      return paths.stream().map(path -> tree.read(path, tree.latest())).toList();
    }

    @Override
    public List<String> children(String parent) {
      return tree.children(parent, tree.latest());
    }

    @Override
    public boolean commit(List<ZnodeOp> operations) {
      return tree.commit(operations, Long.MAX_VALUE - tree.latest());
    }

    @Override
    public Optional<Znode> readAndWatch(String path, Consumer<String> listener) {
      return tree.read(path, tree.latest());
    }

    @Override
    public Closeable watchCreations(String parent, Consumer<String> created, Runnable missed) {
      throw new UnsupportedOperationException();
    }
  }

  /** Only the survey finds an edit that the bucket's listings leave out. */
  @Test
  void aBareNameHasNoMeaningUntilARestoredCatalogIsSurveyed() {
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          var versions = new SuiteVersionTable(catalog, Long.MAX_VALUE);
          versions.put("nightly", "first");
          catalog.missing().beginSurvey(1);

          var refused = assertThatExceptionOfType(Unavailable.class);
          refused.isThrownBy(() -> versions.meaning("nightly"));
          refused.isThrownBy(() -> versions.current(""));
          refused.isThrownBy(() -> versions.add("nightly", "other"));
          refused.isThrownBy(() -> versions.put("new@v1", "other"));
          refused.isThrownBy(() -> versions.delete("nightly"));
          assertThat(versions.meaning("nightly@v1")).isPresent();

          catalog.suites().put("nightly@v2", "hidden");
          catalog.missing().endSurvey();
          assertThat(versions.meaning("nightly")).contains(SuiteVersion.numbered("nightly", 2));
        });
  }

  @Test
  void norIsAVersionDeniedUntilThen() {
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          var versions = new SuiteVersionTable(catalog, Long.MAX_VALUE);
          versions.put("nightly", "first");
          catalog.missing().beginSurvey(1);

          assertThat(
                  List.<ThrowingCallable>of(
                      () -> versions.meaning("nightly@v2"), () -> versions.exactNames("nightly")))
              .allSatisfy(call -> assertThatExceptionOfType(Unavailable.class).isThrownBy(call));

          catalog.suites().put("nightly@v2", "hidden");
          catalog.missing().endSurvey();
          assertThat(versions.exactNames("nightly")).containsExactly("nightly@v2", "nightly@v1");
          assertThat(versions.text(versions.meaning("nightly@v3").orElseThrow())).isEmpty();
        });
  }

  @Test
  void beyondTheirSpaceNewTextsAreRefusedAndStoredOnesStillServe() {
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          String text = "x".repeat(40_000);
          new SuiteVersionTable(catalog, 100_000).put("first", text);
          var versions = new SuiteVersionTable(catalog, 100_000);
          versions.put("second", text);

          var refused = assertThatExceptionOfType(Unavailable.class);
          refused.isThrownBy(() -> versions.put("third", text));
          refused.isThrownBy(() -> versions.add("first", text + "y"));
          refused.isThrownBy(() -> versions.draft("first", text + "y"));
          assertThat(versions.put("first", text)).isPresent();
          assertThat(versions.add("first", text).created()).isFalse();
          versions.delete("second");
          assertThat(versions.current("second")).isEmpty();
        });
  }
}
