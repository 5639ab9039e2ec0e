package io.cutcheck.cluster.gate;

import static io.cutcheck.cluster.gate.PlayedCatalog.MAIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.catalog.gate.IssueTable;
import io.cutcheck.cluster.catalog.gate.MuteIssue;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.gate.RecordNight;
import io.cutcheck.cluster.catalog.order.OrderRow;
import io.cutcheck.cluster.catalog.order.Orders;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.gate.batch.QuestionHash;
import io.cutcheck.cluster.gate.history.ReadRecords;
import io.cutcheck.cluster.gate.issues.IssueService;
import io.cutcheck.query.Suite;
import io.cutcheck.view.digest.BatchDigest;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories that end in a regression. Counts are those of the ways of failing x, in order. */
class RegressionsTest {
  private static final Baseline PULL = new Baseline(null, "main", null);
  private static final Baseline RELEASE = new Baseline("release", null, null);

  private final PlayedCatalog played = new PlayedCatalog();
  private final IssueService issues = played.batches.issues();
  private int batches;

  @ParameterizedTest
  @CsvSource({
    "5, 20, 20, 20, 1", "1, 8, 60, 60, 1", "60, 200, 16, 20, 1", "60, 200, 10, 10, 1",
        "120, 200, 200, 200, 1",
    "1, 2000, 2, 20, 1", "5, 200, 25, 200, 1", "5, 20, 9, 20, 0", "120, 200, 140, 200, 0",
        "20, 20, 20, 20, 0"
  })
  void aSurgeFailsAtAnyRate(int old, int oldRuns, int now, int runs, int exit) throws Exception {
    gate(MAIN, oldRuns, old);
    assertThat(gate(PULL, runs, now)).isEqualTo(exit);
    assertThat(gate(new Baseline(null, null, "b1"), runs, now)).isEqualTo(exit);
    assertThat(gate(MAIN, runs, now)).isEqualTo(exit);
    assertThat(gate(MAIN, runs, now)).as("once it is reported").isZero();
  }

  @Test
  void soDoesOneThatCreepsUp() throws Exception {
    gate(MAIN, 200, 10);
    assertThat(gate(MAIN, 200, 19)).isZero();
    assertThat(gate(MAIN, 200, 37)).isOne();
  }

  @Test
  void andOneOfABugThatWasMostlyFixed() throws Exception {
    gate(MAIN, 40, 20);
    nights(3, 40, 1);
    assertThat(gate(MAIN, 40, 20)).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andOneThatIsSpreadOverTenWays(boolean isMuted) throws Exception {
    gate(MAIN, 100, IntStream.generate(() -> 1).limit(10).toArray());
    if (isMuted) {
      mute(0);
    }
    assertThat(gate(MAIN, 100, IntStream.generate(() -> 6).limit(10).toArray())).isOne();
    assertThat(gate(MAIN, 100, IntStream.generate(() -> 6).limit(10).toArray())).isZero();
  }

  @Test
  void orOverTenIssuesThatAreEachMuted() throws Exception {
    for (int ways = 1; ways <= 10; ways++) {
      gate(MAIN, 100, IntStream.generate(() -> 1).limit(ways).toArray());
      mute(ways - 1);
    }

    assertThat(gate(MAIN, 100, IntStream.generate(() -> 6).limit(10).toArray())).isOne();
    assertThat(gate(MAIN, 100, IntStream.generate(() -> 6).limit(10).toArray())).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orOnceACommonerBugOfItsQuestionHasFaded(boolean isMuted) throws Exception {
    gate(MAIN, 100, 40, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1);
    nights(7, 100, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1);
    if (isMuted) {
      mute(0);
    }

    assertThat(gate(PULL, 100, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1)).isZero();
    assertThat(gate(MAIN, 100, 2, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5)).isOne();
    assertThat(gate(MAIN, 100, 2, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"40, false", "40, true", "90, false", "90, true"})
  void fingerprintsThatAreLongDeadHideNoSurge(int dead, boolean isMuted) throws Exception {
    gate(MAIN, 100, tenWaysAndOthers(1, dead));
    nights(7, 100, tenWaysAndOthers(1, 0));
    if (isMuted) {
      mute(0);
    }

    assertThat(gate(PULL, 100, tenWaysAndOthers(2, 0))).isZero();
    assertThat(gate(MAIN, 100, tenWaysAndOthers(4, 0))).isOne();
    assertThat(gate(MAIN, 100, tenWaysAndOthers(4, 0))).as("once it is reported").isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesACommonerBugThatFadesMeanwhile(boolean isMuted) throws Exception {
    gate(MAIN, 100, 40, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1);
    if (isMuted) {
      mute(0);
    }

    assertThat(gate(PULL, 100, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1)).isZero();
    assertThat(gate(MAIN, 100, 2, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"40, false", "40, true", "90, false", "90, true"})
  void norOneThatIsSpreadAsThinly(int fading, boolean isMuted) throws Exception {
    gate(MAIN, 100, tenWaysAndOthers(1, fading));
    if (isMuted) {
      mute(0);
    }

    assertThat(gate(PULL, 100, tenWaysAndOthers(2, 0))).isZero();
    assertThat(gate(new Baseline(null, null, "b1"), 100, tenWaysAndOthers(4, 0))).isOne();
    assertThat(gate(MAIN, 100, tenWaysAndOthers(4, 0))).isOne();
  }

  @Test
  void evenIfTheSurgingOneWasMostlyFixed() throws Exception {
    nights(7, 400, IntStream.generate(() -> 5).limit(20).toArray());
    nights(7, 400, IntStream.range(0, 20).map(way -> way < 10 ? 1 : 5).toArray());

    assertThat(gate(MAIN, 400, tenWaysAndOthers(4, 0))).isOne();
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "10, 1"})
  void aRareBugIsBackInOneRunIfItHadPlainlyEnded(int cleanNights, int exit) throws Exception {
    for (int failing : List.of(1, 2, 2, 3, 4, 0, 1)) {
      gate(MAIN, 60, failing);
    }
    nights(cleanNights, 60);

    assertThat(gate(MAIN, 60, 1)).isEqualTo(exit);
  }

  @Test
  void butNoFlakyOneSinceALaterBugWasFixed() throws Exception {
    gate(MAIN, 60, 1);
    gate(MAIN, 60, 0, 30);
    gate(MAIN, 60);

    assertThat(gate(MAIN, 60, 1)).isZero();
  }

  @Test
  void aResolvedBugIsBackInAWayThatItShowedLate() throws Exception {
    gate(MAIN, 60, 30);
    gate(MAIN, 60, 30, 1);
    issues.resolve(played.now(), "s", way(0).id(), null);
    gate(MAIN, 60);

    assertThat(gate(MAIN, 60, 0, 1)).isOne();
  }

  @Test
  void aBugIsBackThoughAnotherOfItsIssueCameBackFirst() throws Exception {
    gate(MAIN, 40, 8, 8);
    nights(10, 40);
    assertThat(gate(MAIN, 40, 8)).isOne();
    assertThat(gate(MAIN, 40, 8, 8)).isOne();
  }

  @Test
  void orThoughTheCleanNightsLeftAnotherQuestionOut() throws Exception {
    var both = Map.of(way(0), 20, new Fingerprint("y", "0"), 20);
    played.add("full", 40, "xy", both).gate("full", MAIN);
    played.use(PlayedCatalog.SUITE.substring(0, PlayedCatalog.SUITE.indexOf("[y]")));
    played.add("quick", 40, "x", Map.of()).gate("quick", MAIN);
    played.use(PlayedCatalog.SUITE);
    assertThat(played.add("again", 40, "xy", both).gate("again", MAIN)).isOne();
  }

  @Test
  void aNewWayFailsHoweverRareAndWhateverElseFails() throws Exception {
    gate(MAIN, 200, 100);
    assertThat(gate(PULL, 20, 0, 0, 2)).isOne();
    assertThat(gate(PULL, 200, 100, 1)).isOne();
    mute(0);
    assertThat(gate(PULL, 200, 100, 1)).as("the line has no rate of it").isOne();
    assertThat(gate(PULL, 200, 100, 9)).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMuteHoldsALineToItsOwnRate(boolean isAnotherLine) throws Exception {
    nights(2, 60, 3);
    gate(isAnotherLine ? RELEASE : PULL, 20, 20);
    mute(0);
    assertThat(gate(MAIN, 60, 60)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "3, false", "10, false", "3, true"})
  void aMuteLeavesOutWhatWasFixed(int nightsAgo, boolean wasMuted) throws Exception {
    gate(MAIN, 40, 2, 20);
    if (wasMuted) {
      mute(0);
    }
    nights(nightsAgo, 40, 2);
    mute(0);
    assertThat(gate(MAIN, 40, 2, 15)).isOne();
  }

  @Test
  void aShortNightDoesNotSettleTheRateOfAMute() throws Exception {
    gate(PULL, 2, 2);
    mute(0);
    played.add("short", 2, "xy", Map.of(way(0), 2));
    played.batches.declare(played.now(), "short", MAIN, 40);
    assertThat(played.gate("short", MAIN)).isEqualTo(3);

    assertThat(List.of(gate(MAIN, 40, 2), gate(MAIN, 40, 2), gate(MAIN, 40, 40)))
        .containsExactly(0, 0, 1);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "3, true", "3, false"})
  void norDoesOneDuringWhichTheMuteIsSet(int earlier, boolean isFinished) throws Exception {
    nights(earlier, 40, 2);
    played.add("short", 2, "xy", Map.of(way(0), 2));
    played.batches.declare(played.now(), "short", MAIN, 40);
    played.gate("short", MAIN);
    mute(0);
    mute(0);
    assertThat(played.gate("short", MAIN)).isEqualTo(3);

    assertThat(isFinished ? played.add("short", 38, "nn").gate("short", MAIN) : gate(MAIN, 40, 2))
        .isZero();
    assertThat(gate(MAIN, 40, 40)).isOne();
  }

  @Test
  void aLineThatGetsAMutedIssueIsHeldToItsFirstRate() throws Exception {
    gate(PULL, 2, 2);
    mute(0);

    assertThat(List.of(gate(MAIN, 40, 2), gate(MAIN, 40, 40))).containsExactly(0, 1);
  }

  @Test
  void nightsThatMayHaveBeenMutedStillShowASurge() throws Exception {
    oldNight(true, 40, 2);
    oldMute(40, 2);
    nights(6, 40, 2);

    assertThat(gate(PULL, 40, 10)).isOne();
  }

  @Test
  void soDoThoseThatAMergeHasExcused() throws Exception {
    gate(MAIN, 40, 12);
    gate(PULL, 40, 0, 12);
    issues.merge(played.now(), "s", way(1).id(), way(0).id(), null);
    nights(6, 40, 0, 1);

    assertThat(gate(MAIN, 40, 0, 24)).isOne();
  }

  @Test
  void aSpreadSurgeThatAMuteHasExcusedIsNewsOnceItIsUnmuted() throws Exception {
    for (int each : List.of(6, 1, 1, 1, 1, 1, 1, 1, 5, 5)) {
      gate(MAIN, 100, IntStream.generate(() -> each).limit(10).toArray());
      mute(0);
    }
    issues.unmute(played.now(), "s", way(0).id());

    assertThat(gate(MAIN, 100, IntStream.generate(() -> 5).limit(10).toArray())).isOne();
  }

  @Test
  void theNameOfAnExpiredNightBeginsAnother() throws Exception {
    played.night("first", 10).gate("first", MAIN);
    played.night("weekly", 0).gate("weekly", MAIN);
    played.catalog.commit(
        tx -> {
          IntStream.range(20, 40).forEach(run -> MemberTable.expire(tx, "weekly", "r" + run));
          return Orders.start(tx, OrderRow.Kind.EXPIRE, Call.at(0), "weekly", null);
        });

    assertThat(played.night("weekly", 10).gate("weekly", MAIN)).isOne();
  }

  @Test
  void mutingAgainLowersNoRate() throws Exception {
    gate(MAIN, 8, 4);
    mute(0);
    assertThat(List.of(gate(MAIN, 100), gate(MAIN, 60, 30), gate(MAIN, 8, 4))).containsOnly(0);
    mute(0);
    assertThat(played.gate("b3", MAIN)).isZero();
  }

  @Test
  void whatOnlyAMuteHasExcusedIsNewOnceItIsUnmuted() throws Exception {
    gate(PULL, 6, 5);
    mute(0);
    assertThat(List.of(gate(MAIN, 6, 5), gate(MAIN, 6, 5))).containsOnly(0);
    issues.unmute(played.now(), "s", way(0).id());
    assertThat(List.of(gate(MAIN, 6, 5), gate(MAIN, 6, 5))).containsExactly(1, 0);
  }

  @Test
  void andSoForAMerge() throws Exception {
    gate(MAIN, 40, 5);
    assertThat(gate(PULL, 40, 0, 5)).isOne();
    issues.merge(played.now(), "s", way(1).id(), way(0).id(), null);
    assertThat(gate(MAIN, 40, 0, 5)).isZero();
    issues.unmerge(played.now(), "s", way(1).id());
    assertThat(gate(MAIN, 40, 0, 5)).isOne();
  }

  @Test
  void aNightThatIsDeletedAndSentAgainIsTheSameNight() throws Exception {
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(played.night("mon", 10).gate("mon", MAIN)).isOne();
      played.delete("mon");
    }
    assertThat(played.add("mon", 10, "nn").gate("mon", MAIN)).as("its passing half").isEqualTo(3);
    assertThat(played.night("tue", 10).gate("tue", MAIN)).isZero();
  }

  @Test
  void aBugIsBackAfterItsNightWasSentAgainWithoutIt() throws Exception {
    assertThat(List.of(attempt(10), attempt(0), gate(MAIN, 40, 10))).containsExactly(1, 0, 1);
  }

  @Test
  void orAfterCleanNightsThatAllHadOneName() throws Exception {
    gate(MAIN, 40, 10);

    assertThat(List.of(attempt(10), attempt(0), attempt(10), attempt(10), attempt(0)))
        .containsExactly(0, 0, 1, 1, 0);
    assertThat(gate(PULL, 40, 10)).isOne();
  }

  @Test
  void nightsOfOneNameShowThatABugWasMostlyFixed() throws Exception {
    gate(MAIN, 40, 20);

    assertThat(List.of(attempt(1), attempt(1), attempt(20))).containsExactly(0, 0, 1);
  }

  @Test
  void andThatAMutedOneSurges() throws Exception {
    gate(PULL, 40, 2);
    mute(0);
    for (int night = 0; night < 6; night++) {
      assertThat(attempt(2)).isZero();
    }

    assertThat(List.of(attempt(10), attempt(10))).containsOnly(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nightsOfOneNameThatFailForOneBugStillTellOfAnother(boolean isMuted) throws Exception {
    gate(MAIN, 40, 20);
    assertThat(List.of(attempt(1, 5), attempt(1, 5))).containsOnly(1);
    if (isMuted) {
      gate(PULL, 40, 1, 5);
      mute(1);
    }

    assertThat(attempt(20, isMuted ? 5 : 0)).isOne();
    assertThat(attempt(1, isMuted ? 5 : 0)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"2, 0, false", "2, 4, false", "20, 4, false", "20, 4, true", "20, 203, false"})
  void aNarrowedQuestionDoesNotKeepTheWideOnesMute(int inPull, int nights, boolean isMutedAgain)
      throws Exception {
    gate(MAIN, 40, 20);
    mute(0);
    played.use(PlayedCatalog.SUITE.replace("p.x", "p.x and p.y"));
    gate(PULL, 40, inPull);
    mute(0);
    for (int night = 0; night < nights; night++) {
      assertThat(gate(MAIN, 40, 2)).isZero();
    }
    if (isMutedAgain) {
      mute(0);
    }

    assertThat(gate(MAIN, 40, 25)).isOne();
  }

  @Test
  void norIfItIsMutedTwiceBeforeItReachesTheLine() throws Exception {
    gate(MAIN, 40, 20);
    played.use(PlayedCatalog.SUITE.replace("p.x", "p.x and p.y"));
    gate(PULL, 40, 20);
    mute(0);
    mute(0);

    assertThat(List.of(gate(MAIN, 40, 2), gate(MAIN, 40, 25))).containsExactly(0, 1);
  }

  @Test
  void aMuteKeepsItsRateOnceItsNightsAreOutOfSight() throws Exception {
    gate(MAIN, 40, 20);
    mute(0);
    gate(MAIN, 40, 2);
    for (int night = 0; night <= ReadRecords.MOST_NIGHTS; night++) {
      assertThat(gate(MAIN, 40, 20)).as("night %d", night).isZero();
    }

    assertThat(gate(MAIN, 40, 40)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"20, 2, 0, false", "2, 4, 1, false", "20, 2, 0, true", "2, 4, 1, true"})
  void andThatOfTheFirstNightOnAnotherLineOrWording(
      int first, int later, int exit, boolean isReworded) throws Exception {
    gate(isReworded ? MAIN : RELEASE, 20, 20);
    if (isReworded) {
      played.use(PlayedCatalog.SUITE.replace("p.x", "p.x and p.y"));
      gate(PULL, 20, 20);
    }
    mute(0);
    assertThat(List.of(gate(MAIN, 20, first), gate(MAIN, 20, later))).containsOnly(0);
    nights(ReadRecords.MOST_NIGHTS - 1, 2, 1);

    assertThat(gate(PULL, 20, 15)).isEqualTo(exit);
  }

  @Test
  void aLaterMuteDoesNotGoByWhatAnEarlierOneHadOnALine() throws Exception {
    gate(RELEASE, 20, 20);
    mute(0);
    nights(2, 20, 1);
    assertThat(gate(MAIN, 20, 20)).isOne();
    oldMute(20, 20);
    gate(MAIN, 20);

    assertThat(gate(MAIN, 20, 20)).isZero();
  }

  @Test
  void aNightPassesOnceItIsSentAgainWithoutItsSurge() throws Exception {
    gate(MAIN, 40, 15, 1);

    assertThat(List.of(attempt(39, 1), attempt(39, 1), attempt(15, 1))).containsExactly(1, 1, 0);
  }

  @Test
  void aLineOfOneSizeMissesASingleRun() throws Exception {
    nights(2, 20);
    assertThat(played.add("lost", 19, "nn").gate("lost", MAIN)).isEqualTo(3);
    gate(MAIN, 19);
    assertThat(played.add("varied", 18, "nn").gate("varied", MAIN)).isEqualTo(3);
    assertThat(played.add("as small", 19, "nn").gate("as small", MAIN)).isZero();
  }

  @Test
  void aShortBatchMayYetReachWhatIsExpectedSometimes() throws Exception {
    played.use(PlayedCatalog.SUITE + "expect = 'sometimes'\n");
    played.batches.declare(played.now(), "mon", MAIN, 10);
    assertThat(played.add("mon", 2, "nn").gate("mon", MAIN)).isEqualTo(3);
    assertThat(played.digest("mon").queries()).noneMatch(BatchDigest.Row::unreached);
    assertThat(played.batches.summary("mon", "s", 0).queries().getLast().unreached()).isFalse();
    assertThat(played.batches.digests().results("mon", "s").queries().getLast().unreached())
        .isFalse();
    assertThat(played.add("mon", 8, "nn").gate("mon", MAIN)).isOne();
  }

  @Test
  void theNightsOfTheLastVersionExcuseOnlyWhatTheyReported() throws Exception {
    oldNight(true, 20, 5);
    oldNight(false, 20, 6, 2);
    assertThat(gate(PULL, 20, 6)).isZero();
    assertThat(gate(PULL, 20, 6, 2)).as("it was taken for a variant").isOne();
    oldNight(false, 20, 20);
    assertThat(gate(PULL, 20, 20)).as("that surge was missed").isOne();
  }

  @Test
  void andNothingThatMayHaveBeenMuted() throws Exception {
    oldMute(6, 5);
    oldNight(true, 6, 5);
    assertThat(gate(PULL, 6, 5)).isZero();
    issues.unmute(played.now(), "s", way(0).id());
    assertThat(gate(PULL, 6, 5)).isOne();
  }

  @Test
  void itsNodesPassOnWhatANightWithholds() throws Exception {
    gate(PULL, 2, 2);
    mute(0);
    String batch = batch(MAIN, 40, 2);
    record(batch, inOldFields(batch, MAIN));

    assertThat(List.of(gate(PULL, 40, 2), gate(PULL, 40, 40))).containsExactly(0, 1);
  }

  @Test
  void whichStillExcusesNothing() throws Exception {
    gate(PULL, 40, 20);
    String batch = batch(MAIN, 40, 20);
    record(batch, inOldFields(batch, new Baseline("main", null, "b1")));

    assertThat(gate(MAIN, 40, 20)).isOne();
  }

  @Test
  void whatANightWithholdsMayAlsoBeInAListOfItsOwn() throws Exception {
    gate(PULL, 2, 2);
    String batch = batch(MAIN, 40, 2);
    ObjectNode json = inOldFields(batch, MAIN);
    json.set("withheld", json.replace("failures", json.arrayNode()));
    oldMute(2, 2);
    record(batch, json);
    assertThat(List.of(gate(PULL, 40, 2), gate(PULL, 40, 40))).containsExactly(0, 1);
    issues.unmute(played.now(), "s", way(0).id());

    assertThat(gate(PULL, 40, 2)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, ReadRecords.MOST_NIGHTS})
  void itsMutesAreHeldToWhatTheLineHadThen(int nightsAgo) throws Exception {
    oldNight(true, 60, 12, 30);
    oldNight(false, 60, 12);
    oldMute(60, 60, 30);
    nights(nightsAgo, 60);
    assertThat(gate(PULL, 60, 12)).isZero();
    assertThat(gate(PULL, 60, 60)).as("a pull request's rate").isOne();
    assertThat(gate(PULL, 60, 12, 30)).as("a bug that was fixed").isOne();
  }

  @Test
  void andExcuseNoHigherRateThanTheyDid() throws Exception {
    gate(PULL, 20, 2);
    oldMute(20, 2);

    assertThat(List.of(gate(PULL, 20, 9), gate(PULL, 20, 13))).containsExactly(0, 1);
    assertThat(gate(PULL, 20, 10)).isOne();
    issues.unmute(played.now(), "s", way(0).id());
    played.delete("b2");
    played.delete("b3");
    played.delete("b4");
    gate(PULL, 20, 2);
    mute(0);
    assertThat(gate(PULL, 20, 10)).as("once it is stated again").isZero();
  }

  @Test
  void norDoItsNightsBesideOtherOpenBugs() throws Exception {
    oldNight(true, 200, 5, 1, 1, 1, 1, 1, 1, 1, 1, 1);

    assertThat(List.of(gate(PULL, 200, 20), gate(PULL, 200, 25))).containsExactly(0, 1);
    assertThat(gate(PULL, 200, 21)).isOne();
  }

  @Test
  void orOnceALaterNightLacksTheBug() throws Exception {
    oldNight(true, 200, 9, 5);
    gate(MAIN, 200, 9);

    assertThat(gate(PULL, 200, 9, 5)).as("3.1 took that for a return").isOne();
    assertThat(gate(PULL, 200, 9, 1)).isZero();
  }

  @Test
  void butOnlyUntilANightOfThisVersionHasReportedIt() throws Exception {
    oldNight(true, 200, 9, 5, 1, 1, 1, 1, 1, 1);
    assertThat(gate(PULL, 200, 9, 21)).isOne();
    assertThat(gate(MAIN, 200, 9, 8, 1, 1, 1, 1, 1, 1)).isZero();

    assertThat(gate(PULL, 200, 9, 21)).isZero();
  }

  @Test
  void aMuteWithoutARateTakesNoneFromLaterBatches() throws Exception {
    var mute = new IssueRow.Mute(null, List.of(), played.time());
    played.catalog.commit(
        tx -> {
          IssueTable.put(tx, "s", IssueRow.of(way(0).id(), List.of(way(0).id()), mute, null));
          return null;
        });
    String batch = batch(Baseline.NONE, 40, 30);
    issues.rateOldMutes();
    assertThat(played.gate(batch, Baseline.NONE)).isOne();
  }

  @Test
  void onlyItsOwnLineEndsAnIssueInTheList() throws Exception {
    gate(MAIN, 6, 5);
    for (Baseline other : List.of(PULL, RELEASE, Baseline.NONE)) {
      gate(other, 6);
      assertThat(issues.describe("s", way(0).id(), Prefixes.ANY).state())
          .isEqualTo(other.equals(PULL) ? "new" : "ongoing");
      gate(MAIN, 6, 5);
      assertThat(issues.describe("s", way(0).id(), Prefixes.ANY).state()).isEqualTo("ongoing");
    }
    gate(MAIN, 6);

    assertThat(issues.describe("s", way(0).id(), Prefixes.ANY).state()).isEqualTo("gone");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void evenIfTheBatchOfItsNightIsDeleted(boolean hasBase) throws Exception {
    Baseline other = hasBase ? PULL : Baseline.NONE;
    gate(MAIN, 6, 5);
    played.add("short", 3, "nn").gate("short", MAIN);
    played.delete("b1");
    played.delete("short");
    gate(other, 6, 5);
    for (int failing : List.of(0, 5)) {
      gate(other, 6, failing);
      assertThat(issues.describe("s", way(0).id(), Prefixes.ANY).state()).isEqualTo("ongoing");
    }
    gate(MAIN, 6);
    assertThat(issues.describe("s", way(0).id(), Prefixes.ANY).state()).isEqualTo("gone");
    played.delete("b5");
    gate(other, 6);

    assertThat(issues.describe("s", way(0).id(), Prefixes.ANY).state()).isEqualTo("gone");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFirstWholeNightWithoutAnIssueSaysThatItIsGone(boolean hasSince) throws Exception {
    var baseline = new Baseline("main", null, hasSince ? "b1" : null);
    gate(MAIN, 10, 10);
    played.add("short", 3, "nn").gate("short", baseline);
    gate(baseline, 10);
    gate(baseline, 10);

    assertThat(played.digest("b2").issues()).extracting(Issue::state).containsExactly("gone");
    assertThat(played.digest("b3").issues()).isEmpty();
  }

  /** Records a night of main from the JSON that 3.0 wrote. All its failures are one issue. */
  private void oldNight(boolean news, int runs, int... failing) throws Exception {
    String batch = batch(MAIN, runs, failing);
    ObjectNode json = inOldFields(batch, MAIN);
    var failures = json.putArray("failures");
    for (int at = 0; at < failing.length; at++) {
      failures.add(
          described(at)
              .put("fingerprint", way(at).id())
              .put("issue", way(0).id())
              .put("runs", failing[at])
              .put("news", news));
    }
    record(batch, json);
  }

  /** What is left of a gate's night once it has passed through a node of 3.0. */
  private ObjectNode inOldFields(String batch, Baseline baseline) throws Exception {
    ObjectNode json =
        CatalogCodec.MAPPER.valueToTree(
            played.batches.digests().report(batch, "s", baseline, 0, "").night());
    return json.retain("batchId", "batch", "runs", "whole", "questions", "failures", "issueRuns");
  }

  private void record(String batch, ObjectNode json) throws Exception {
    Night night = CatalogCodec.MAPPER.treeToValue(json, Night.class);
    played.catalog.execute(new RecordNight(played.now(), "s", night, List.of(), null));
  }

  private void oldMute(int runs, int... failing) throws Exception {
    ObjectNode json = CatalogCodec.MAPPER.createObjectNode();
    var failures = json.putArray("failures");
    for (int at = 0; at < failing.length; at++) {
      failures.add(described(at).put("failed", failing[at]).put("runs", runs));
    }
    List<String> ids = IntStream.range(0, failing.length).mapToObj(at -> way(at).id()).toList();
    IssueRow.Mute mute = CatalogCodec.MAPPER.treeToValue(json, IssueRow.Mute.class);
    played.catalog.execute(
        new MuteIssue(played.now(), "s", ids.getFirst(), Map.of(ids.getFirst(), ids), mute));
  }

  private static ObjectNode described(int way) throws Exception {
    String wording = QuestionHash.of(Suite.parse(PlayedCatalog.SUITE).questions().getFirst());
    return CatalogCodec.MAPPER
        .createObjectNode()
        .put("question", "x")
        .put("wording", wording)
        .put("key", way(way).key());
  }

  /** Ten ways with so many runs each, and others with one. */
  private static int[] tenWaysAndOthers(int each, int others) {
    return IntStream.range(0, 10 + others).map(way -> way < 10 ? each : 1).toArray();
  }

  private static Fingerprint way(int number) {
    return new Fingerprint("x", String.valueOf(number));
  }

  private void mute(int way) throws Exception {
    issues.mute(played.now(), "s", way(way).id(), null);
  }

  /** Gates 40 runs on main, always under one name, and deletes them. */
  private int attempt(int... failing) throws Exception {
    int exit = played.gate(batch("nightly", MAIN, 40, failing), MAIN);
    played.delete("nightly");
    return exit;
  }

  private void nights(int count, int runs, int... failing) throws Exception {
    for (int night = 0; night < count; night++) {
      gate(MAIN, runs, failing);
    }
  }

  private int gate(Baseline baseline, int runs, int... failing) throws Exception {
    return played.gate(batch(baseline, runs, failing), baseline);
  }

  private String batch(Baseline baseline, int runs, int... failing) throws Exception {
    batches++;
    return batch("b" + batches, baseline, runs, failing);
  }

  private String batch(String name, Baseline baseline, int runs, int... failing) throws Exception {
    var counts = new HashMap<Fingerprint, Integer>();
    IntStream.range(0, failing.length).forEach(at -> counts.put(way(at), failing[at]));
    played.add(name, runs, "xy", counts).batches.declare(played.now(), name, baseline, runs);
    return name;
  }
}
