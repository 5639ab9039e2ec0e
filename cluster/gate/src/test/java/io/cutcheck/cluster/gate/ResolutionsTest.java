package io.cutcheck.cluster.gate;

import static io.cutcheck.cluster.gate.PlayedCatalog.MAIN;
import static io.cutcheck.cluster.gate.PlayedProject.PULL;
import static io.cutcheck.cluster.gate.PlayedProject.RELEASE;
import static io.cutcheck.cluster.gate.PlayedProject.way;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.history.ReadRecords;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A resolved bug is excused by nothing, until a night with later runs has failed on it. */
class ResolutionsTest {
  private final PlayedProject team = new PlayedProject();
  private final PlayedCatalog played = team.played;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMuteForAnotherLineDoesNotExcuseIt(boolean anyCause) throws Exception {
    team.gate(MAIN, 40, 10);
    team.gate(RELEASE, 40, 10);
    team.resolve(0, "main");
    team.mute(0, anyCause);
    assertThat(List.of(team.gate(PULL, 20, 5), team.gate(PULL, 20, 0, 2), team.gate(MAIN, 200, 1)))
        .containsOnly(1);
    assertThat(team.gate(PULL, 40, 10)).as("at the rate of its former life").isOne();
    assertThat(team.gate(RELEASE, 40, 10)).isZero();
  }

  @Test
  void norOneThatAnAbsenceHasClosed() throws Exception {
    team.gate(MAIN, 40, 20);
    team.gate(MAIN, 40);
    team.gate(RELEASE, 40, 20);
    team.mute(0, false);
    assertThat(team.gate(PULL, 20, 5)).isOne();
  }

  @Test
  void norDoesAnotherBatch() throws Exception {
    team.gate(MAIN, 40, 10);
    team.resolve(0, null);
    assertThat(played.gate(team.batch(PULL, 20, 5), new Baseline(null, "main", "b1"))).isOne();
  }

  @Test
  void theNightThatHasReportedItsReturnPassesOnceThatIsMuted() throws Exception {
    team.gate(MAIN, 40, 10);
    team.resolve(0, null);
    assertThat(team.gate(MAIN, 40, 10)).isOne();
    team.mute(0, false);
    assertThat(played.gate("b2", MAIN)).isZero();
    played.delete("b2");
    assertThat(played.gate(team.send("b2", MAIN, 40, 40, 10), MAIN)).isZero();
  }

  @Test
  void butNotWhenItIsRepeatedUnderAnOlderMuteOfAnyCause() throws Exception {
    team.gate(MAIN, 40, 10);
    team.gate(MAIN, 40, 10, 5);
    team.resolve(1, null);
    team.mute(0, true);
    assertThat(List.of(team.gate(MAIN, 40, 10, 1), played.gate("b3", MAIN))).containsOnly(1);
    played.delete("b3");
    assertThat(played.gate(team.send("b3", MAIN, 40, 40, 10, 1), MAIN)).isOne();
  }

  @Test
  void norUnderAMuteForAnotherLineThatCameWhileItWasUnderWay() throws Exception {
    team.gate(MAIN, 10);
    team.gate(RELEASE, 10, 3);
    team.resolve(0, "main");
    String night = team.batch(MAIN, 10, 3);
    team.mute(0, false);
    assertThat(List.of(played.gate(night, MAIN), played.gate(night, MAIN))).containsOnly(1);
  }

  @Test
  void theLastNightKeepsItsAnswerOnlyForTheRunsThatItHad() throws Exception {
    team.gate(MAIN, 10, 3);
    team.gate(MAIN, 10, 3);
    team.resolve(0, null);
    assertThat(played.gate("b2", MAIN)).isZero();
    team.send("b2", MAIN, 10, 20, 3);
    assertThat(List.of(played.gate("b2", MAIN), played.gate("b2", MAIN), team.gate(PULL, 10, 1)))
        .containsOnly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aNightThatIsRecordedLateDoesNotOpenIt(int nightsBefore) throws Exception {
    for (int night = 0; night < nightsBefore; night++) {
      team.gate(MAIN, 20);
    }
    Night late = team.judge(team.batch(MAIN, 20, 5)).night();
    team.resolve(0, null);
    team.record(late);
    assertThat(
            List.of(
                played.gate(late.batch(), MAIN), team.gate(PULL, 20, 3), team.gate(MAIN, 20, 5)))
        .containsOnly(1);
    assertThat(team.gate(PULL, 20, 3)).isZero();
  }

  @Test
  void aLateCopyOfAResolutionIsRefusedOnceANightHasReportedTheReturn() throws Exception {
    team.gate(MAIN, 20, 5);
    Call late = played.now();
    team.resolve(0, null);
    team.gate(MAIN, 20, 5);
    assertThatThrownBy(() -> played.batches.issues().resolve(late, "s", way(0).id(), null))
        .isInstanceOf(Unavailable.class);
    assertThat(team.gate(PULL, 20, 5)).isZero();
  }

  @Test
  void aSecondResolutionLeavesClosedWhatWasUnmergedMeanwhile() throws Exception {
    team.gate(MAIN, 20, 5);
    team.gate(MAIN, 20, 5, 5);
    played.batches.issues().merge(played.now(), "s", way(1).id(), way(0).id(), null);
    team.resolve(0, null);
    played.batches.issues().unmerge(played.now(), "s", way(1).id());
    team.resolve(0, null);
    assertThat(team.gate(PULL, 20, 0, 1)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, ReadRecords.MOST_NIGHTS + 10})
  void itHoldsInEveryWordingAndBeforeTheLineHasHadTheBug(int nights) throws Exception {
    team.gate(MAIN, 40, 10);
    team.gate(MAIN, 40, 10, 5);
    team.gate(PULL, 40, 10, 0, 5);
    team.resolve(1, null);
    team.resolve(2, null);
    team.reword(2);
    for (int night = 0; night < nights; night++) {
      team.gate(MAIN, 40, 10);
    }
    team.mute(0, true);
    assertThat(
            List.of(
                team.gate(PULL, 20, 3, 2),
                team.gate(PULL, 20, 3, 0, 2),
                team.gate(PULL, 20, 3, 0, 0, 2)))
        .containsExactly(1, 1, 0);
  }

  @Test
  void theSameLogsSentAgainNeitherOpenABugNorCloseOne() throws Exception {
    team.gate(MAIN, 100, 6);
    played.gate(team.withLogs(team.send("n", MAIN, 100, 100, 0, 5), "seed"), MAIN);
    team.resolve(1, null);
    played.delete("n");
    played.gate(team.withLogs(team.send("n", MAIN, 100, 100, 0, 5), "seed"), MAIN);
    assertThat(List.of(team.gate(PULL, 20, 1), team.gate(PULL, 20, 0, 1))).containsExactly(0, 1);

    played.delete("n");
    played.gate(team.withLogs(team.send("n", MAIN, 100, 100, 0, 5), "other"), MAIN);
    assertThat(List.of(team.gate(PULL, 20, 1), team.gate(PULL, 20, 0, 1))).containsExactly(1, 0);
  }

  @Test
  void norDoTheySayThatOneIsGone() throws Exception {
    team.gate(MAIN, 10, 6);
    played.gate(team.withLogs(team.send("n", MAIN, 10, 10), "seed"), MAIN);
    played.delete("n");
    played.gate(team.withLogs(team.send("n", MAIN, 10, 10), "seed"), MAIN);
    assertThat(played.digest("n").issues()).isEmpty();
    assertThat(played.digest("n").dormant()).hasSize(1);
  }

  /** The first is the whole night, then a part of it, and then it with clean runs. */
  @ParameterizedTest
  @CsvSource({"400, 200", "40, 20", "500, 200"})
  void oldRunsInANewBatchDoNotOpenIt(int runs, int failing) throws Exception {
    team.gate(MAIN, 400, 200);
    team.resolve(0, null);
    for (int attempt = 0; attempt < 2; attempt++) {
      played.repeatRunsFrom(0);
      assertThat(team.gate(MAIN, runs, failing)).isOne();
    }
    played.repeatRunsFrom(1000);
    assertThat(List.of(team.gate(PULL, 20, 5), team.gate(MAIN, 40, 20), team.gate(MAIN, 40, 20)))
        .containsExactly(1, 1, 0);
  }

  @Test
  void fixedSeedsFailEachNightUntilTheyAreMutedAfterThat() throws Exception {
    team.gate(MAIN, 10, 3);
    team.resolve(0, "main");
    team.mute(0, false);
    for (int night = 0; night < ReadRecords.MOST_NIGHTS + 10; night++) {
      played.repeatRunsFrom(0);
      assertThat(team.gate(MAIN, 10, 3)).as("night %d", night).isEqualTo(night < 2 ? 1 : 0);
      if (night == 1) {
        team.mute(0, false);
      }
    }
  }

  @Test
  void theWholeNightKeepsAShardsReportOfItsReturnAndMeasuresIt() throws Exception {
    team.gate(MAIN, 200, 20);
    team.resolve(0, null);
    assertThat(played.gate(team.send("n", MAIN, 20, 200, 20), MAIN)).isOne();
    team.mute(0, false);
    assertThat(played.gate(team.send("n", MAIN, 180, 200), MAIN)).isZero();
    assertThat(List.of(team.gate(PULL, 200, 20), played.gate("n", MAIN), team.gate(PULL, 200, 90)))
        .containsExactly(0, 0, 1);
  }

  @Test
  void whatVersionFourHasStoredKeepsItsMeaning() throws Exception {
    team.gate(MAIN, 40, 10);
    team.gate(MAIN, 40, 10, 10);
    team.gate(MAIN, 40, 10, 10, 10);
    team.gate(PULL, 40, 0, 0, 0, 10);
    team.mute(3, false);
    assertThat(team.gate(MAIN, 40, 10, 10, 10)).isZero();
    resolveAsVersionFour(4, 0);
    resolveAsVersionFour(4, 1);
    forgetLogs();
    assertThat(played.gate("b5", MAIN)).as("the night from before").isZero();
    assertThat(team.gate(MAIN, 40, 0, 10, 10)).isOne();
    forgetLogs();
    assertThat(
            List.of(
                team.gate(PULL, 40, 1),
                team.gate(PULL, 40, 0, 10),
                team.gate(PULL, 40, 0, 0, 10),
                team.gate(PULL, 40, 0, 0, 35),
                team.gate(PULL, 40, 0, 0, 0, 10)))
        .as("resolved, opened again, open, escalating and muted")
        .containsExactly(1, 0, 0, 1, 0);
  }

  private void resolveAsVersionFour(long afterNight, int way) {
    String id = way(way).id();
    Key key = Key.EMPTY.with("resolution", "s", "main", afterNight, id);
    played.write(
        tx ->
            tx.write(
                key,
                CatalogCodec.write(Map.of("afterNight", afterNight, "fingerprints", List.of(id)))));
  }

  private void forgetLogs() {
    Key all = Key.EMPTY.with("night");
    played.write(
        tx ->
            tx.scan(all, all.end(), 100)
                .forEach(
                    row ->
                        tx.write(
                            row.key(),
                            CatalogCodec.write(
                                CatalogCodec.read(row.value(), ObjectNode.class)
                                    .without("logs")))));
  }
}
