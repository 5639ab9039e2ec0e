package io.cutcheck.cluster.gate;

import static io.cutcheck.cluster.gate.PlayedCatalog.MAIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.gate.RecordNight;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.history.ReadRecords;
import io.cutcheck.cluster.gate.issues.IssueService;
import io.cutcheck.view.digest.BatchDigest;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What opens and closes a bug, and what sets its allowance. Counts are of the ways of failing x.
 */
class OpenAndClosedTest {
  private static final Baseline PULL = new Baseline(null, "main", null);
  private static final Baseline RELEASE = new Baseline("release", null, null);

  private final PlayedCatalog played = new PlayedCatalog();
  private final IssueService issues = played.batches.issues();
  private int batches;

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 2 * ReadRecords.MOST_NIGHTS})
  void oneRunWithAResolvedBugFailsUntilANightHasReportedIt(int cleanNights) throws Exception {
    gate(MAIN, 20, 1);
    resolve(0, null);
    nights(cleanNights, 20);

    assertThat(List.of(gate(PULL, 20, 1), gate(PULL, 20, 1), gate(MAIN, 20, 1))).containsOnly(1);
    assertThat(List.of(gate(PULL, 20, 1), gate(MAIN, 20, 1))).containsOnly(0);
  }

  @Test
  void theListSaysWhereAnIssueIsOpen() throws Exception {
    gate(RELEASE, 20, 1);
    gate(MAIN, 20, 1);
    assertThat(issue(0).openOn()).containsExactly("main", "release");

    resolve(0, "main");
    assertThat(issue(0).openOn()).containsExactly("release");
    assertThat(issue(0).resolved()).isFalse();
    assertThat(List.of(gate(PULL, 20, 1), gate(RELEASE, 20, 1))).containsExactly(1, 0);

    resolve(0, null);
    assertThat(issue(0).resolved()).isTrue();
    assertThat(gate(RELEASE, 20, 1)).isOne();
    assertThat(issue(0)).matches(it -> "back".equals(it.state()) && !it.resolved());
    assertThatThrownBy(() -> resolve(0, "mian")).hasMessageContaining("on the line mian");
  }

  @Test
  void neitherItsMuteNorALateOneNorAMergeExcusesItsReturn() throws Exception {
    gate(MAIN, 20, 5);
    gate(MAIN, 20, 5, 5);
    issues.mute(played.now(), "s", way(1).id(), "PAY-412");
    Call late = played.now();
    resolve(1, null);

    assertThatThrownBy(() -> issues.mute(late, "s", way(1).id(), null))
        .isInstanceOf(Unavailable.class);
    assertThat(gate(PULL, 20, 5, 1)).isOne();
    issues.merge(played.now(), "s", way(1).id(), way(0).id(), null);
    assertThat(gate(PULL, 20, 5, 1)).isOne();
  }

  @Test
  void resolvingClosesWhatIsMergedIntoIt() throws Exception {
    gate(MAIN, 20, 5);
    gate(MAIN, 20, 5, 5);
    issues.mute(played.now(), "s", way(1).id(), null);
    issues.merge(played.now(), "s", way(1).id(), way(0).id(), null);
    resolve(0, null);
    issues.unmerge(played.now(), "s", way(1).id());

    assertThat(gate(PULL, 20, 0, 1)).isOne();
  }

  @Test
  void aGateFromBeforeTheResolutionDoesNotUndoIt() throws Exception {
    gate(MAIN, 20, 5);
    String late = batch(MAIN, 20, 20, 5);
    Night night = played.batches.digests().report(late, "s", MAIN, 0, "").night();
    resolve(0, null);
    played.batches.record(played.now(), late, "s", night);
    played.gate("b1", MAIN);

    assertThat(gate(PULL, 20, 1)).isOne();
  }

  @Test
  void aBugStaysOpenAndKeepsItsAllowanceOnceItsNightsAreOutOfSight() throws Exception {
    nights(7, 100, 10);
    gate(MAIN, 100, 10, 1);
    nights(2 * ReadRecords.MOST_NIGHTS, 100, 18);

    assertThat(gate(PULL, 100, 18, 1)).isZero();
    assertThat(gate(PULL, 100, 30)).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShardOfFailingRunsRaisesNoAllowance(boolean isMuted) throws Exception {
    nights(2, 100, 5);
    assertThat(played.gate(batch(MAIN, 3, 100, 3), MAIN)).isOne();
    if (isMuted) {
      issues.mute(played.now(), "s", way(0).id(), null);
    }

    assertThat(List.of(gate(PULL, 100, 5), gate(MAIN, 100, 50))).containsExactly(0, 1);
    assertThat(gate(Baseline.NONE, 100, 50)).isOne();
  }

  @Test
  void aMuteOfWhatNoWholeBatchHasExcusesNothing() throws Exception {
    String shard = batch(PULL, 3, 100, 3);
    issues.mute(played.now(), "s", way(0).id(), "PAY-412");

    assertThat(played.gate(shard, PULL)).isOne();
    assertThat(gate(PULL, 100, 50)).isOne();
    assertThat(issue(0).muteLacksRate()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMuteOfAnyCauseExcusesNewFingerprintsUpToTheQuestionsRate(boolean hasLine) throws Exception {
    Baseline next = hasLine ? MAIN : Baseline.NONE;
    gate(next, 100, 6, 4);
    issues.mute(played.now(), "s", way(0).id(), null, true);

    assertThat(gate(next, 100, 2, 0, 3, 3, 2)).isZero();
    assertThat(gate(hasLine ? PULL : next, 100, 2, 0, 10, 10, 10, 10)).isOne();
    played.add("other", 100, "nh");
    assertThat(played.gate("other", Baseline.NONE)).as("another question").isOne();
    issues.unmute(played.now(), "s", way(0).id());
    assertThat(gate(next, 100, 2, 0, 3, 3, 2)).isOne();
  }

  @Test
  void butNotTheReturnOfAResolvedBug() throws Exception {
    gate(MAIN, 100, 10);
    gate(MAIN, 100, 10, 10);
    issues.mute(played.now(), "s", way(0).id(), null, true);
    resolve(1, null);

    assertThat(List.of(gate(PULL, 100, 10, 0, 1), gate(PULL, 100, 10, 1))).containsExactly(0, 1);
  }

  @Test
  void theDigestSaysTheLeastRateThatItsBatchCouldNotice() throws Exception {
    nights(3, 100, 5);
    Issue.Allowance allowance = allowance(batch(PULL, 40, 40, 2));
    int least = allowance.leastNoticedRuns();

    assertThat(List.of(allowance.failed(), allowance.runs())).containsExactly(15, 300);
    assertThat(allowance.leastNoticedRate()).isEqualTo(least / 40.0);
    assertThat(List.of(gate(PULL, 40, least - 1), gate(PULL, 40, least))).containsExactly(0, 1);
    assertThat(played.digest("b4").markdown(""))
        .contains("Its allowance is 5%, and the least rate that this batch could notice is 2");
    assertThat(allowance(batch(PULL, 2, 2, 1)).leastNoticedRate()).isNull();
  }

  @Test
  void alsoOfAnOpenIssueThatNoRunHas() throws Exception {
    gate(MAIN, 100, 1);
    nights(2, 100);
    BatchDigest digest = played.digest(batch(PULL, 40, 40));

    assertThat(digest.issues()).isEmpty();
    assertThat(digest.dormant())
        .extracting(it -> it.allowance().leastNoticedRuns())
        .containsExactly(4);
    assertThat(digest.markdown("")).contains("could notice: `" + way(0).id() + "` (10%).");
    resolve(0, null);
    assertThat(played.digest("b4").dormant()).isEmpty();
  }

  @Test
  void alsoOfOneWhoseNightsAreOutOfSight() throws Exception {
    gate(MAIN, 20, 1);
    nights(ReadRecords.MOST_NIGHTS, 20);
    String pull = batch(PULL, 40, 40);

    assertThat(played.digest(pull).dormant())
        .extracting(Issue.Dormant::id)
        .containsExactly(way(0).id());
    resolve(0, null);
    assertThat(played.digest(pull).dormant()).isEmpty();
    assertThat(gate(PULL, 20, 1)).isOne();
  }

  @Test
  void pullRequestsStayOutOfWhatTheListSaysOfALinesIssue() throws Exception {
    gate(PULL, 20, 9);
    gate(MAIN, 20, 5);
    gate(PULL, 20, 0, 3);

    assertThat(issue(0)).matches(it -> "new".equals(it.state()) && it.alarming() && it.runs() == 5);
    assertThat(issue(0).nights()).containsExactly(new Issue.Night("b2", 5, 20));
    assertThat(issue(1)).matches(it -> it.alarming() && it.runs() == 3);
  }

  @Test
  void nightsOfTheLastReleaseCloseABugAsSoonAsTheyDid() throws Exception {
    olderNight(20, 8, 0, 1);
    olderNight(20);

    assertThat(List.of(gate(PULL, 20, 1), gate(PULL, 20, 0, 0, 1))).containsOnly(1);
  }

  @Test
  void alsoARareOneThatHadSurged() throws Exception {
    for (int night = 0; night < 20; night++) {
      olderNight(60, 1);
    }
    olderNight(60, 30);
    olderNight(60);

    assertThat(gate(PULL, 60, 30)).isOne();
  }

  @Test
  void andOneWhoseWaysWereEachTooRareToTell() throws Exception {
    int[] tenWays = IntStream.generate(() -> 1).limit(10).toArray();
    olderNight(60, tenWays);
    olderNight(60);

    assertThat(gate(PULL, 60, tenWays)).isOne();
  }

  private void olderNight(int runs, int... failing) throws Exception {
    String batch = batch(MAIN, runs, runs, failing);
    Night night = played.batches.digests().report(batch, "s", MAIN, 0, "").night();
    played.catalog.execute(new RecordNight(played.now(), "s", night, List.of(), null));
  }

  private Issue.Allowance allowance(String batch) throws Exception {
    return played.digest(batch).issues().getFirst().allowance();
  }

  private Issue issue(int way) throws Exception {
    return issues.describe("s", way(way).id(), Prefixes.ANY);
  }

  private void resolve(int way, String line) throws Exception {
    issues.resolve(played.now(), "s", way(way).id(), line);
  }

  private static Fingerprint way(int number) {
    return new Fingerprint("x", String.valueOf(number));
  }

  private void nights(int count, int runs, int... failing) throws Exception {
    for (int night = 0; night < count; night++) {
      gate(MAIN, runs, failing);
    }
  }

  private int gate(Baseline baseline, int runs, int... failing) throws Exception {
    return played.gate(batch(baseline, runs, runs, failing), baseline);
  }

  private String batch(Baseline baseline, int runs, int declared, int... failing) throws Exception {
    batches++;
    String name = "b" + batches;
    var counts = new HashMap<Fingerprint, Integer>();
    IntStream.range(0, failing.length).forEach(at -> counts.put(way(at), failing[at]));
    played.add(name, runs, "xy", counts).batches.declare(played.now(), name, baseline, declared);
    return name;
  }
}
