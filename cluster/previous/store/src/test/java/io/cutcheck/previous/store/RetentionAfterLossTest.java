package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No run expires by a catalog that has lost its pin or its last acknowledgement. */
@Isolated
class RetentionAfterLossTest {
  private static final Duration RETENTION = Duration.ofSeconds(200);

  @ParameterizedTest
  @EnumSource
  void aRunOfAYoungerCatalogGetsItsWholeRetentionWhenAnOlderOneReturns(Medium medium) {
    Histories.play(
        medium,
        RETENTION,
        history -> {
          history.sleep(500);
          checkedRun(history, "old");
          long older = history.backUp();
          history.loseCatalog();
          history.rebuild();
          RunClient fresh = checkedRun(history, "fresh");
          history.restore(older);
          history.rebuild();
          history.sleep(150);
          fresh.assertReadable();

          history.sleep(500);
          assertThat(fresh.entry().exists()).isFalse();
        });
  }

  @ParameterizedTest
  @EnumSource
  void aRunThatARestoredCatalogLacksIsNotJudgedByThatCatalogsClock(Medium medium) {
    Histories.play(
        medium,
        RETENTION,
        history -> {
          long young = history.backUp();
          history.sleep(700);
          long old = history.backUp();
          history.restore(young);
          RunClient fresh = checkedRun(history, "fresh");
          history.restore(old);
          history.sleep(150);
          history.rebuild();
          fresh.assertReadable();
        });
  }

  @ParameterizedTest
  @EnumSource
  void aLostRenewalHoldsWithOrWithoutARebuild(Medium medium) {
    for (boolean rebuilt : List.of(true, false)) {
      Histories.play(
          medium,
          RETENTION,
          history -> {
            RunClient run = checkedRun(history, "renewed");
            history.sleep(180);
            long before = history.backUp();
            run.uploadAgain();
            history.restore(before);
            if (rebuilt) {
              history.rebuild();
            }
            history.sleep(190);
            run.assertReadable();

            history.sleep(600);
            assertThat(run.entry().exists()).isFalse();
          });
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRunWhosePinWasLostDoesNotExpireWhileItAwaitsTheRebuild(Medium medium) {
    Histories.play(
        medium,
        RETENTION,
        history -> {
          RunClient run = checkedRun(history, "pinned");
          long before = history.backUp();
          run.pin(true);
          history.restore(before);
          history.sleep(1000);
          history.rebuild();
          run.assertReadable();
          assertThat(run.entry().record().annotations().pinned()).isTrue();
        });
  }

  @ParameterizedTest
  @EnumSource
  void aPinAfterARestoreIsLaterThanAllThatTheRestoreHasLost(Medium medium) {
    for (boolean pinnedBefore : List.of(true, false)) {
      Histories.play(
          medium,
          RETENTION,
          history -> {
            RunClient run = checkedRun(history, "pinned");
            run.pin(pinnedBefore);
            long before = history.backUp();
            run.pin(true);
            run.pin(false);
            history.restore(before);
            run.pin(true);
            history.rebuild();
            assertThat(run.entry().record().annotations().pinned()).isTrue();
          });
    }
  }

  @Test
  void aLostPinHoldsThoughOnlyNodesThatTheRestoredRecordDoesNotNameKnowOfIt() {
    Histories.play(
        Medium.DISKS,
        RETENTION,
        history -> {
          RunClient run = checkedRun(history, "pinned");
          for (String node : List.of("n3", "n4", "n5")) {
            history.stores().start(node);
          }
          history.stores().awaitReady();
          long before = history.backUp();
          history.catalog().draining().update(_ -> Set.of("n0", "n1", "n2"));
          history.sleep(100);
          assertThat(run.entry().record().replicas()).containsOnly("n3", "n4", "n5");
          run.pin(true);
          history.restore(before);
          history.sleep(1000);
          assertThat(run.entry().exists()).as("the run, before the rebuild").isTrue();
          assertThat(run.entry().record().annotations().pinned()).isTrue();
          history.rebuild();

          run.assertReadable();
          assertThat(run.entry().record().annotations().pinned()).isTrue();
        });
  }

  @Test
  void aPinIsNotPutOnTheRecordOfADeletedRunWithTheSameLogs() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          var deleted = new RunClient(history.cluster(), history.stores(), "run");
          deleted.uploadInto("deleted");
          Blob logs = deleted.entry().record().trace();
          for (String node : List.of("n3", "n4", "n5")) {
            history.stores().start(node);
          }
          history.stores().awaitReady();
          long before = history.backUp();
          assertThat(history.catalog().runs().deleteForClient(deleted.entry(), List.of())).isTrue();
          history.catalog().notes().awaitDeletions();
          history.catalog().deleteBatch("deleted");
          history.catalog().draining().update(_ -> Set.of("n0", "n1", "n2"));
          history.sleep(30);
          RunClient run = history.upload("run");
          while (!run.entry().record().trace().equals(logs)) {
            run.delete();
            run.upload();
          }
          run.pin(true);
          history.restore(before);
          history.sleep(60);
          history.rebuild();

          run.assertAsAcknowledged();
          assertThat(history.catalog().batches().names()).containsExactly("night");
        });
  }

  @ParameterizedTest
  @EnumSource
  void aDeletionThatARestoreHasLostSparesTheRunOnceThatIsAcknowledgedAgain(Medium medium) {
    for (int seconds : List.of(0, 100)) {
      Histories.play(
          medium,
          Histories.FORTNIGHT,
          history -> {
            RunClient run = history.upload("run");
            Blob logs = run.entry().record().trace();
            long before = history.backUp();
            var other = new RunClient(history.cluster(), history.stores(), "run");
            do {
              other.delete();
              other.upload();
            } while (other.entry().record().trace().equals(logs));
            history.sleep(30);
            history.restore(before);
            history.sleep(seconds);
            run.uploadAgain();

            RebuildReport report = history.stores().rebuild();
            history.sleep(30);

            run.assertReadable();
            assertThat(report.problems().toString()).contains("other logs under this name");
            run.delete();
            history.rebuild();
            other.assertReadable();
          });
    }
  }

  /** One with an unfinished check would be kept for twice as long. */
  private static RunClient checkedRun(Histories history, String name) throws InterruptedException {
    RunClient run = history.upload(name);
    run.publish();
    history.sleep(1);
    return run;
  }
}
