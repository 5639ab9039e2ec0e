package io.cutcheck.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.MissingRuns;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A catalog that has gone back in time shows no batch without its runs, from the first moment. */
@Isolated
class MissingRunsTest {
  @ParameterizedTest
  @EnumSource
  void aBatchAndANameWaitForTheRebuild(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          history.upload("early");
          long before = history.backUp();
          String logs = history.upload("late").entry().record().trace().hash();
          history.sleep(5);
          restore(history, before);
          for (int seconds : new int[] {0, 10, 700}) {
            history.sleep(seconds);
            assertRefused(history, "night");
            assertThatThrownBy(() -> missing(history).requireNoOtherLogs("late", "other"))
                .hasMessageContaining("cluster rebuild");
          }
          missing(history).requireWholeBatch("another");
          missing(history).requireNoOtherLogs("late", logs);
          missing(history).requireNotLost("new");
          history.rebuild();
          missing(history).requireWholeBatches();
        });
  }

  @ParameterizedTest
  @EnumSource
  void soDoesABatchThatAKnownRunHadJoined(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          long before = history.backUp();
          Catalog catalog = history.catalog();
          RunEntry entry;
          do {
            entry = run.entry();
          } while (!catalog.change(entry).put(entry.record().renewed(0, "next")).commit());
          history.sleep(5);
          restore(history, before);
          history.sleep(10);
          assertRefused(history, "next");
          missing(history).requireWholeBatch("night");
        });
  }

  @ParameterizedTest
  @EnumSource
  void aRunThatARebuildCannotBringBackHoldsNothingUpAfterwards(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          long before = history.backUp();
          RunClient run = history.upload("run");
          String logs = run.entry().record().trace().hash();
          history.sleep(5);
          do {
            restore(history, before);
            history.sleep(10);
          } while (history.upload("run").entry().record().trace().hash().equals(logs));
          assertRefused(history, "night");
          assertThat(history.stores().rebuild().problems()).isNotEmpty();
          history.stores().start("n0");
          history.stores().awaitReady();
          missing(history).requireWholeBatches();
        });
  }

  @Test
  void anOldDiskWithARunWhoseDeletionIsForgottenHoldsNothingUp() {
    Histories.play(
        Medium.DISKS,
        Duration.ofSeconds(20),
        history -> {
          RunClient run = history.upload("run");
          run.pin(true);
          history.cluster().node("n2").leave();
          run.delete();
          while (history.catalog().tombstones().containsName("run")) {
            history.sleep(60);
          }
          history.stores().start("n2");
          history.stores().awaitReady();
          missing(history).requireWholeBatches();
        });
  }

  /** Returns as soon as the nodes serve. */
  private static void restore(Histories history, long backup) throws InterruptedException {
    history.restore(backup);
    while (!history.cluster().nodes().stream().allMatch(history.stores()::isReady)) {
      history.cluster().clock().sleep(Duration.ofMillis(1));
    }
  }

  private static MissingRuns missing(Histories history) throws Unavailable {
    return history.catalog().missing();
  }

  private static void assertRefused(Histories history, String batch) throws IOException {
    MissingRuns missing = missing(history);
    assertThatThrownBy(() -> missing.requireWholeBatch(batch))
        .hasMessageContaining("cluster rebuild");
  }
}
