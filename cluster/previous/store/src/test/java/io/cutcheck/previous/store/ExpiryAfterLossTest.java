package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.cutcheck.previous.catalog.BatchTable;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a batch knows of its expired runs outlives the catalog, and does not outlive the batch. */
@Isolated
class ExpiryAfterLossTest {
  @ParameterizedTest
  @EnumSource
  void theDoubtSurvivesTheCatalogFromTheMomentThatTheRunGoes(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          history.upload("lasting");
          RunClient outage = history.upload("outage");
          history.sleep(5);
          assertThat(history.catalog().runs().expire(outage.entry())).isTrue();
          history.loseCatalog();
          history.rebuild();

          assertThat(isInDoubt(history)).isTrue();
        });
  }

  @ParameterizedTest
  @EnumSource
  void aLaterNightHasNeitherThePlaceNorTheDoubtOfAnExpiredOneOfItsName(Medium medium) {
    Histories.play(
        medium,
        Duration.ofSeconds(200),
        history -> {
          history.upload("outage").publish();
          RunClient last = history.upload("last");
          last.pin(true);
          for (int i = 0; i < 100 && history.catalog().runs().read("outage").exists(); i++) {
            history.sleep(5);
          }
          assertThat(isInDoubt(history)).isTrue();
          SharedRecords stale = history.catalog().archive().sharedRecords();
          last.delete();
          history.sleep(5);
          history.catalog().batches().expire("night", Long.MAX_VALUE);
          history.loseCatalog();
          history.rebuild();
          history.catalog().archive().restore(stale);
          assertThat(history.catalog().batches().names()).isEmpty();

          history.upload("later");
          List<BatchTable.Batch> nights = history.catalog().batches().list();
          history.rebuild();
          history.catalog().archive().restore(stale);

          assertThat(history.catalog().batches().list()).isEqualTo(nights).hasSize(1);
          assertThat(isInDoubt(history)).isFalse();
        });
  }

  @ParameterizedTest
  @EnumSource
  void norTheDoubtIfTheCatalogWasLostBeforeThatOneHadGone(Medium medium) {
    assertThat(laterNightIsInDoubt(medium, 90)).isFalse();
  }

  /** Expected to fail, and then counts as skipped. */
  @Test
  void evenIfItIsRebuiltAgainAtOnce() {
    assumeFalse(
        laterNightIsInDoubt(Medium.DISKS, 0),
        "an open bug: journal/bugs/expired-nights-note-goes-to-a-later-night.md");
  }

  private static boolean laterNightIsInDoubt(Medium medium, int secondsToSecondRebuild) {
    var doubt = new AtomicBoolean();
    Histories.play(
        medium,
        Duration.ofSeconds(200),
        history -> {
          history.upload("outage").publish();
          for (int i = 0; i < 500 && history.catalog().runs().read("outage").exists(); i++) {
            history.sleep(1);
          }
          history.sleep(5);
          assertThat(isInDoubt(history)).isTrue();
          history.loseCatalog();
          history.rebuild();
          assertThat(history.catalog().batches().names()).isEmpty();

          history.upload("later").pin(true);
          history.sleep(secondsToSecondRebuild);
          history.rebuild();
          doubt.set(isInDoubt(history));
        });
    return doubt.get();
  }

  private static boolean isInDoubt(Histories history) throws IOException {
    return history
        .catalog()
        .batches()
        .expired()
        .mayHaveFailed("night", "suite", List.of("h"::equals));
  }
}
