package io.cutcheck.cluster.gate;

import static io.cutcheck.cluster.gate.PlayedCatalog.MAIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.batch.Doubt;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.catalog.gate.IssueTable;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.issues.IssueService;
import io.cutcheck.view.digest.BatchDigest;
import io.cutcheck.view.digest.BatchState;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a record excuses a failure: each row of the rule, on a catalog in memory. */
class RecordsExcuseTest {
  private static final Baseline BASE = new Baseline(null, "main", null);
  private static final String X = new Fingerprint("x", "set").id();

  private final PlayedCatalog played = new PlayedCatalog();
  private final IssueService issues = played.batches.issues();

  @Test
  void aFailureIsOldOnlyOnceItsLineHasReportedIt() throws Exception {
    played.night("ungated", 10);
    assertThat(played.night("pull", 10).gate("pull", BASE)).isOne();
    assertThat(played.night("again", 10).gate("again", BASE)).isOne();
    assertThat(played.night("other", 10).gate("other", new Baseline("old", null, null))).isOne();
    issues.list("s", Prefixes.ANY, 9);

    assertThat(played.night("mon", 10).gate("mon", MAIN)).isOne();
    assertThat(played.night("tue", 10).gate("tue", MAIN)).isZero();
    assertThat(played.gate("pull", BASE)).isZero();
    assertThat(played.gate("mon", MAIN)).as("against the nights before its own").isOne();
    assertThat(played.gate("ungated", Baseline.NONE)).isOne();
  }

  @Test
  void aBatchKeepsItsLineOrBase() throws Exception {
    played.night("pull", 1).gate("pull", BASE);
    assertThatThrownBy(() -> played.gate("pull", MAIN)).hasMessageContaining("has the base main");
    assertThatThrownBy(() -> played.batches.digests().digest("pull", "s", MAIN, 1))
        .isInstanceOfSatisfying(GateProblem.class, it -> assertThat(it.status()).isEqualTo(409));
  }

  @Test
  void whatOnlySinceHasExcusedIsNotRecorded() throws Exception {
    played.night("release", 10).night("mon", 10).add("mon", 5, "nh");
    assertThat(played.gate("mon", new Baseline("main", null, "release"))).isOne();

    played.night("tue", 10).add("tue", 5, "nh").gate("tue", BASE);
    assertThat(played.digest("tue").issues())
        .extracting(it -> it.symptoms().getFirst().question() + " " + it.state())
        .containsExactly("x new", "y ongoing");
  }

  @Test
  void withSinceTheLinesNightsExcuseNothing() throws Exception {
    played.night("release", 0).night("mon", 10).gate("mon", MAIN);
    assertThat(played.night("tue", 10).gate("tue", new Baseline("main", null, "release"))).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"skew = 5\n", "unset = { z = false }\n", "query"})
  void aFailureExcusesOnlyThoseOfTheSameQuestion(String change) throws Exception {
    played.night("mon", 10).gate("mon", MAIN);
    issues.mute(played.now(), "s", X, null);
    played.use("# A comment changes nothing.\n" + PlayedCatalog.SUITE);
    assertThat(played.night("tue", 10).gate("tue", MAIN)).isZero();

    played.use(
        "query".equals(change)
            ? PlayedCatalog.SUITE.replace("p.x", "not p.x")
            : change + PlayedCatalog.SUITE);
    assertThat(played.night("wed", 10).gate("wed", MAIN)).isOne();
  }

  @Test
  void aBatchIsShortOfWhatItDeclaresOrOfItsLinesNights() throws Exception {
    played.night("mon", 0).gate("mon", MAIN);
    assertThat(played.add("tue", 18, "nn").gate("tue", MAIN)).isEqualTo(3);
    assertThat(played.add("wed", 17, "nn").gate("wed", MAIN)).isEqualTo(3);
    assertThat(played.add("pull", 17, "nn").gate("pull", BASE)).isEqualTo(3);
    assertThat(played.batches.summary("pull", "s", 0).shortfall().expected()).isEqualTo(20);
    assertThat(
            played
                .batches
                .list(Prefixes.ANY.within("pull"), null, null, false, 1)
                .getFirst()
                .shortfall())
        .isNotNull();

    played.batches.declare(played.now(), "pull", Baseline.NONE, 17);
    assertThat(played.gate("pull", BASE)).isZero();
    played.batches.declare(played.now(), "pull", Baseline.NONE, 18);
    assertThat(played.gate("pull", BASE)).isEqualTo(3);
    assertThat(played.add("bad", 1, "hn").gate("bad", BASE)).as("another code applies").isOne();
  }

  @Test
  void shortNightsDoNotLowerTheBar() throws Exception {
    played.night("whole", 0).gate("whole", MAIN);
    for (int night = 0; night < 9; night++) {
      assertThat(played.add("n" + night, 5, "nn").gate("n" + night, MAIN)).isEqualTo(3);
    }
  }

  @Test
  void aNightThatLeavesAQuestionUndecidedEndsNoneOfItsIssues() throws Exception {
    played.night("mon", 10).gate("mon", MAIN);
    assertThat(played.night("tue", 0).add("tue", 1, "in").gate("tue", MAIN)).isEqualTo(3);
    assertThat(played.night("wed", 10).gate("wed", MAIN)).isZero();
  }

  @Test
  void undecidedRunsDoNotMakeAReturnLookRare() throws Exception {
    played.add("mon", 5, "hn").add("mon", 14, "in").add("mon", 1, "nn").gate("mon", MAIN);
    played.night("tue", 0).gate("tue", MAIN);

    assertThat(played.night("wed", 5).gate("wed", MAIN)).isOne();
  }

  @Test
  void aRepeatedGateTakesBackAnEndingOnlyByReportingTheIssue() throws Exception {
    played.night("mon", 10).gate("mon", MAIN);
    played.night("tue", 0).gate("tue", MAIN);
    assertThat(played.add("tue", 1, "cn").gate("tue", MAIN)).isEqualTo(3);
    assertThat(played.night("pull", 10).gate("pull", BASE)).isOne();

    played.add("tue", 1, "hn");
    assertThat(played.gate("pull", BASE)).as("until it is gated").isOne();
    played.gate("tue", MAIN);
    assertThat(played.gate("pull", BASE)).isZero();
  }

  @Test
  void aMuteExcusesInEveryRowUpToItsRate() throws Exception {
    played.night("release", 0).night("mon", 1);
    issues.mute(played.now(), "s", X, "PAY-412");
    int batch = 0;
    for (var baseline : List.of(Baseline.NONE, BASE, new Baseline(null, null, "release"), MAIN)) {
      assertThat(played.night("b" + ++batch, 2).gate("b" + batch, baseline)).isZero();
      assertThat(played.night("b" + ++batch, 15).gate("b" + batch, baseline)).isOne();
      assertThat(played.digest("b" + batch).issues()).singleElement().matches(Issue::escalating);
    }
    issues.mute(played.now(), "s", X, "worse now");
    assertThat(played.gate("b2", Baseline.NONE)).isZero();
  }

  @Test
  void aNightThatAMuteHasExcusedDoesNotExcuseGoingBeyondIt() throws Exception {
    played.night("pull", 2);
    issues.mute(played.now(), "s", X, null);
    assertThat(played.night("mon", 8).gate("mon", MAIN)).as("within chance of the mute").isZero();
    assertThat(played.night("tue", 16).gate("tue", MAIN)).isOne();
    assertThat(played.night("wed", 16).gate("wed", MAIN)).isZero();
  }

  @Test
  void eachVersionThatABatchListsIsJudgedUnderThatName() throws Exception {
    played.use("# A draft, which the bare name then stands for.\n" + PlayedCatalog.SUITE);
    played.night("mon", 0).use(PlayedCatalog.SUITE);
    played.night("mon", 1).night("tue", 1);

    List<String> versions = played.batches.describe("mon", 1).suites();
    assertThat(versions).hasSize(2);
    BatchDigest second = played.batches.digests().digest("mon", versions.getLast(), MAIN, 1);
    assertThat(second.failed()).isOne();
    assertThat(second.suite()).isEqualTo("s@v1");
    assertThat(played.batches.describe("tue", 1).suites()).containsExactly("s");
  }

  @Test
  void anIssueThatIsUnmutedWhileMergedStaysSo() throws Exception {
    played.night("mon", 5).add("tue", 5, "nh");
    issues.mute(played.now(), "s", X, null);
    issues.merge(played.now(), "s", X, new Fingerprint("y", "set").id(), null);
    issues.unmute(played.now(), "s", X);
    issues.unmerge(played.now(), "s", X);
    assertThat(played.gate("mon", Baseline.NONE)).isOne();
  }

  @Test
  void aLateMuteDoesNotUndoAnUnmute() throws Exception {
    played.night("mon", 5);
    Call late = played.now();
    issues.unmute(played.now(), "s", X);
    assertThatThrownBy(() -> issues.mute(late, "s", X, null)).isInstanceOf(Unavailable.class);
    assertThat(played.gate("mon", Baseline.NONE)).isOne();
  }

  @Test
  void anOldMuteExcusesOnceItHasItsRate() throws Exception {
    played.night("mon", 2);
    muteAsOlderVersion(played.time());
    assertThat(played.gate("mon", Baseline.NONE)).isOne();

    issues.rateOldMutes();
    assertThat(played.gate("mon", Baseline.NONE)).isZero();
    played.night("tue", 20);
    issues.rateOldMutes();
    assertThat(played.gate("tue", Baseline.NONE)).isOne();
    assertThat(issues.describe("s", X, Prefixes.ANY).note()).isEqualTo("known");
  }

  @Test
  void butNotAnEscalationThatCameBeforeTheUpgrade() throws Exception {
    played.night("mon", 2).night("tue", 20);
    muteAsOlderVersion(played.time());

    issues.rateOldMutes();

    assertThat(played.gate("mon", Baseline.NONE)).isZero();
    assertThat(played.gate("tue", Baseline.NONE)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 4})
  void norOneThatLaterBatchesHaveFollowed(int batchesBeforeTheMute) throws Exception {
    Instant start = played.time();
    played.night("mon", 1).night("tue", 16).night("wed", 16).add("pull", 1, "hn");
    muteAsOlderVersion(start.plusSeconds(20L * batchesBeforeTheMute));
    issues.rateOldMutes();

    assertThat(played.gate("mon", Baseline.NONE)).isEqualTo(batchesBeforeTheMute == 0 ? 1 : 0);
    assertThat(played.gate("tue", Baseline.NONE)).isOne();
  }

  @Test
  void anOldMuteHasTheRateOfTheBatchesBeforeIt() throws Exception {
    played.night("sun", 0).night("mon", 3);
    muteAsOlderVersion(played.time());
    played.night("tue", 8).night("wed", 12).night("thu", 15);
    issues.rateOldMutes();
    assertThat(played.gate("mon", Baseline.NONE)).isZero();
    assertThat(played.gate("thu", Baseline.NONE)).isOne();
  }

  private void muteAsOlderVersion(Instant when) {
    var old = IssueRow.of(X, List.of(X), new IssueRow.Mute("known", List.of(), when), null);
    played.catalog.commit(
        tx -> {
          IssueTable.put(tx, "s", old);
          return null;
        });
  }

  @Test
  void aFailureWithoutAFingerprintNeverPasses() throws Exception {
    played.night("mon", 10).gate("mon", MAIN);
    assertThat(played.night("tue", 10).add("tue", 1, "hn", false).gate("tue", MAIN)).isEqualTo(3);
  }

  @Test
  void norDoesABatchThatAForcedRebuildMayHaveCut() throws Exception {
    assertThat(played.night("mon", 0).gate("mon", MAIN)).isZero();
    played.catalog.commit(
        tx -> {
          Doubt.raise(tx);
          return null;
        });
    assertThat(played.gate("mon", MAIN)).isEqualTo(3);
    assertThat(played.batches.summary("mon", "s", 9).unchecked()).isNotEmpty();
    assertThat(played.digest("mon").gate().whole()).isFalse();

    played.catalog.execute(new Doubt.Accept(played.now(), "m"));
    assertThat(played.gate("mon", MAIN)).isZero();
  }

  @Test
  void theListHasUngatedBatchesAndIsAsAlarmingAsTheLatestGate() throws Exception {
    played.night("mon", 10).night("tue", 10);
    assertThat(issues.list("s", Prefixes.ANY, 9).issues())
        .singleElement()
        .matches(it -> "ongoing".equals(it.state()) && it.alarming() && it.nights().size() == 2);

    played.night("wed", 10).gate("wed", MAIN);
    assertThat(issues.describe("s", X, Prefixes.ANY))
        .matches(it -> "new".equals(it.state()) && it.alarming());
    played.night("thu", 10).gate("thu", MAIN);
    assertThat(issues.describe("s", X, Prefixes.ANY))
        .matches(it -> !it.alarming() && it.nights().size() == 4);
  }

  @Test
  void aBatchOfSeveralPagesIsCountedWhole() throws Exception {
    played.add("large", 19_999, "nn").add("large", 1, "nh");
    assertThat(played.digest("large"))
        .matches(it -> it.runs() == 20_000 && it.gate().state() == BatchState.FAILED);
    assertThat(played.batches.describe("large", Integer.MAX_VALUE).runs()).hasSize(20_000);
  }
}
