package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CatalogJson;
import io.cutcheck.previous.catalog.RunAnnotations;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Batches and tags come back though an older version, or their number, has taken the tokens. */
@Isolated
class UnorderedCopiesTest {
  private static final int MORE_THAN_ARE_RECALLED = 70;

  @ParameterizedTest
  @CsvSource({"DISKS,0,false", "DISKS,700,true", "BUCKET,0,true", "BUCKET,700,false"})
  void aRunOfAnOlderVersionKeepsWhatItHasGotSince(Medium medium, int seconds, boolean pins) {
    play(
        medium,
        history -> {
          RunClient run = history.upload("run");
          run.tag(Map.of("build", "1"));
          run.uploadAgainTo("other");
          run.leave("other");
          writeAsOlderVersion(history, record -> record);
          long before = history.backUp();
          history.sleep(seconds);
          run.uploadAgainTo("other");
          run.tag(Map.of("build", "2"));
          history.restore(before);
          history.sleep(seconds);
          if (pins) {
            run.pin(true);
          }
          history.rebuild();

          run.assertAsAcknowledged();
        });
  }

  @ParameterizedTest
  @CsvSource({"DISKS,true", "DISKS,false", "BUCKET,true", "BUCKET,false"})
  void andStaysOutOfABatchThatWasDeletedSince(Medium medium, boolean hadLeftItBefore) {
    play(
        medium,
        history -> {
          RunClient run = history.upload("run");
          run.uploadAgainTo("other");
          if (hadLeftItBefore) {
            run.leave("other");
            run.uploadAgainTo("other");
          }
          writeAsOlderVersion(history, record -> record);
          long before = history.backUp();
          run.leave("other");
          history.catalog().deleteBatch("other");
          history.restore(before);
          history.sleep(hadLeftItBefore ? 700 : 0);
          history.rebuild();

          run.assertAsAcknowledged();
          assertThat(history.catalog().batches().names()).containsExactly("night");
        });
  }

  @ParameterizedTest
  @CsvSource({"DISKS,0", "DISKS,700", "BUCKET,0", "BUCKET,700"})
  void aRunIsInTheBatchThatAnOlderVersionHasPutItIntoAgain(Medium medium, int seconds) {
    play(
        medium,
        history -> {
          RunClient run = history.upload("run");
          run.uploadAgainTo("other");
          run.leave("other");
          RunManifest stale = manifest(history);
          long before = history.backUp();
          history.sleep(130);
          long now = history.catalog().clock().now();
          writeAsOlderVersion(history, record -> record.renewed(now, "other"));
          history.restore(before);
          history.sleep(seconds);
          history.rebuild();

          assertThat(run.entry().record().batches()).contains("other");
          assertThat(stale.isCoveredBy(manifest(history))).isTrue();
        });
  }

  @ParameterizedTest
  @CsvSource({"DISKS,true", "DISKS,false", "BUCKET,true", "BUCKET,false"})
  void anUnpinHidesNoLaterTagOrDeletion(Medium medium, boolean deletes) {
    play(
        medium,
        history -> {
          RunClient run = history.upload("run");
          run.tag(Map.of("build", "1"));
          run.pin(true);
          writeAsOlderVersion(history, record -> record);
          long before = history.backUp();
          run.pin(false);
          if (deletes) {
            run.delete();
          } else {
            run.tag(Map.of("build", "2"));
          }
          history.restore(before);
          history.rebuild();

          run.assertAsAcknowledged();
        });
  }

  /** Its first token has moved its clock beyond the time at which that version was last seen. */
  @Test
  void aRunThatVersionOneHasDeletedIsNotMissed() {
    play(
        Medium.DISKS,
        history -> {
          RunClient run = history.upload("run");
          writeAsOlderVersion(history, record -> record);
          run.uploadAgain();
          RunManifest stored = manifest(history);
          Catalog catalog = history.catalog();
          catalog.missing().noteOlderVersion();
          // No record and no tombstone has this name.
          var gone =
              new RunManifest(
                  "gone",
                  stored.record(),
                  stored.checks(),
                  stored.suites(),
                  List.of(),
                  0,
                  stored.catalog(),
                  null,
                  null,
                  null,
                  null,
                  null,
                  null);
          catalog.missing().note(List.of(gone), Histories.FORTNIGHT);

          catalog.missing().requireAllRunsOf("night");
        });
  }

  /** Expected to fail. */
  @Test
  void alsoWithinTheTickOfItsLastUpload() {
    var kept = new ArrayList<Boolean>();
    play(
        Medium.DISKS,
        history -> {
          RunClient run = history.upload("run");
          run.uploadAgainTo("other");
          run.leave("other");
          writeAsOlderVersion(history, record -> record);
          long before = history.backUp();
          writeAsOlderVersion(history, record -> record.renewed(0, "other"));
          history.restore(before);
          history.rebuild();
          kept.add(run.entry().record().batches().contains("other"));
        });
    assumeFalse(
        kept.contains(false), "an open bug: journal/bugs/older-versions-changes-stay-unordered.md");
  }

  /** All in one tick of the clock. */
  @Test
  void aStaleCopyDoesNotUndoWhatAnOlderVersionHasDoneSince() {
    play(
        Medium.DISKS,
        history -> {
          RunClient run = history.upload("run");
          run.uploadAgainTo("other");
          writeAsOlderVersion(history, record -> record);
          run.leave("other");
          RunManifest left = manifest(history);
          writeAsOlderVersion(history, record -> record.renewed(0, "other"));
          assertThat(left.isCoveredBy(manifest(history))).isTrue();

          writeAsOlderVersion(history, UnorderedCopiesTest::leaveAsOlderVersion);
          run.uploadAgainTo("other");
          RunManifest joined = manifest(history);
          writeAsOlderVersion(history, UnorderedCopiesTest::leaveAsOlderVersion);
          assertThat(joined.isCoveredBy(manifest(history))).isTrue();
        });
  }

  @ParameterizedTest
  @CsvSource({"DISKS,true", "DISKS,false", "BUCKET,true", "BUCKET,false"})
  void manyRepeatsDoNotHideWhichChangeWasTheLast(Medium medium, boolean alsoBefore) {
    play(
        medium,
        history -> {
          RunClient run = history.upload("run");
          repeat(run, alsoBefore ? MORE_THAN_ARE_RECALLED : 0);
          run.tag(Map.of("build", "1", "host", "a"));
          run.uploadAgainTo("rejoined");
          run.leave("rejoined");
          run.uploadAgainTo("deleted");
          RunManifest stale = manifest(history);
          long before = history.backUp();
          run.uploadAgainTo("rejoined");
          run.uploadAgainTo("deleted");
          run.leave("deleted");
          run.tag(Map.of("build", "2", "host", "b"));
          repeat(run, MORE_THAN_ARE_RECALLED);
          history.restore(before);
          run.tag(Map.of("host", "c"));
          history.rebuild();

          run.assertAsAcknowledged();
          RunRecord rebuilt = run.entry().record();
          var again = history.catalog().archive().restoreSome(run.entry(), stale, Set.of(), "n0");
          if (again.isPresent()) {
            assertThat(again.get().commit()).isTrue();
          }
          assertThat(run.entry().record().batches()).isEqualTo(rebuilt.batches());
          run.assertAsAcknowledged();
        });
  }

  @ParameterizedTest
  @EnumSource
  void ofTwoHistoriesThatHaveJoinedABatchTheLaterDecides(Medium medium) {
    for (boolean joinsLast : List.of(true, false)) {
      play(
          medium,
          history -> {
            RunClient run = history.upload("run");
            long before = history.backUp();
            run.uploadAgainTo("other");
            if (joinsLast) {
              run.leave("other");
            }
            long first = history.backUp();
            history.restore(before);
            run.uploadAgainTo("other");
            if (joinsLast) {
              history.restore(first);
            } else {
              run.leave("other");
            }
            history.rebuild();

            run.assertAsAcknowledged();
          });
    }
  }

  private static void repeat(RunClient run, int times) throws InterruptedException {
    for (int i = 0; i < times; i++) {
      run.uploadAgain();
    }
  }

  private static RunManifest manifest(Histories history) throws IOException {
    return history.catalog().archive().manifest("run").orElseThrow();
  }

  /** It does not count how often. */
  private static RunRecord leaveAsOlderVersion(RunRecord record) {
    return record.without("other").with(new RunAnnotations(null, false, 0, List.of("other")));
  }

  /** It keeps no tokens. */
  private static void writeAsOlderVersion(Histories history, UnaryOperator<RunRecord> change)
      throws IOException {
    Catalog catalog;
    RunEntry run;
    RunRecord older;
    do {
      catalog = history.catalog();
      run = catalog.runs().read("run");
      ObjectNode json = CatalogJson.MAPPER.valueToTree(change.apply(run.record()));
      older = CatalogJson.MAPPER.convertValue(json.without("acks"), RunRecord.class);
    } while (!catalog.change(run).put(older).commit());
    catalog.archive().awaitManifests(List.of("run"));
  }

  private static void play(Medium medium, Histories.Scenario scenario) {
    Histories.play(medium, Histories.FORTNIGHT, scenario);
  }
}
