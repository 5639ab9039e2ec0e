package io.cutcheck.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.store.SimulatedStores.Medium;
import java.time.Duration;
import java.util.List;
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

  /** One with an unfinished check would be kept for twice as long. */
  private static RunClient checkedRun(Histories history, String name) throws InterruptedException {
    RunClient run = history.upload(name);
    run.publish();
    history.sleep(1);
    return run;
  }
}
