package io.cutcheck.cluster.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.gate.decision.Gate;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import io.cutcheck.view.issues.NightFailures.Failure;
import io.cutcheck.view.issues.Subjects;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How the nights of one line sort failures into issues, and which of those are news. */
class NightComparisonTest {
  /** The runs from one number up to another fail a question, for a reason about one subject. */
  private record Failing(String question, String key, int from, int to, int subject) {}

  private static final Failing VOTES = new Failing("vote_once", "second vote", 0, 10, 1);
  private static final Failing LEADERS = new Failing("two_leaders", "elected", 0, 4, 2);
  private static final Failing MONEY = new Failing("books", "duplicate", 8, 20, 3);

  private static final Set<String> SUITE = Set.of("vote_once", "two_leaders", "books");

  private final PlayedLine line = new PlayedLine();
  private int runsANight = 30;
  private Gate tonight;

  @Test
  void questionsThatFailTogetherForOneCauseAreOneIssue() {
    night(VOTES, new Failing("two_leaders", "elected", 0, 5, 2), MONEY);
    assertThat(issues())
        .extracting(NightComparisonTest::questions)
        .containsExactly("books", "vote_once two_leaders");
  }

  @Test
  void twoBugsThatFailEveryRunStayApartUnlessTheirReasonsMeet() {
    night(
        new Failing("vote_once", "a", 0, 30, 1),
        new Failing("two_leaders", "b", 0, 30, 1),
        new Failing("books", "c", 0, 30, 3));
    assertThat(issues())
        .extracting(NightComparisonTest::questions)
        .containsExactlyInAnyOrder("books", "two_leaders vote_once");
  }

  @Test
  void anIssueIsNewThenOngoingThenGoneThenBack() {
    List<String> states = new ArrayList<>();
    for (boolean fails : List.of(true, true, false, false, true)) {
      night(fails ? new Failing[] {VOTES} : new Failing[0]);
      Issue issue = issues().getFirst();
      states.add(
          issue.state()
              + (issue.alarming() ? "!" : "")
              + " "
              + issue.firstSeen()
              + issue.lastSeen());
    }
    assertThat(states).containsExactly("new! 00", "ongoing 01", "gone 01", "gone 01", "back! 04");
  }

  @Test
  void aRareIssueThatSkipsANightRaisesNoAlarm() {
    night(new Failing("books", "duplicate", 0, 2, 3));
    night();
    night(new Failing("books", "duplicate", 0, 3, 3));
    assertThat(issues())
        .singleElement()
        .matches(issue -> issue.state().equals("ongoing") && !issue.alarming());
  }

  @Test
  void anIssueThatHadSurelyLeftIsBackThoughOnlyTwoRunsHaveIt() {
    night(VOTES);
    IntStream.range(0, 7).forEach(_ -> night());
    assertThat(alarms(2, 10, 30)).containsExactly("back!", "ongoing", "ongoing!");
  }

  @Test
  void aReturnThatWasTooRareToTellStillRaisesAnAlarmWhenItGrows() {
    alarms(5, 0);

    assertThat(alarms(1, 1, 12, 12)).containsExactly("ongoing", "ongoing", "ongoing!", "ongoing");
  }

  @Test
  void oneRunTellsOfAReturnAfterAPlainFix() {
    night(VOTES);
    night();
    assertThat(alarms(1, 1, 10, 10)).containsExactly("back!", "ongoing", "ongoing!", "ongoing");
  }

  @ParameterizedTest
  @CsvSource({"3, 12, ongoing", "3, 13, back!", "1, 150, ongoing"})
  void orAfterAnAbsenceThatChanceExplainsLessThanOnceIn200(int failed, int nights, String state) {
    alarms(failed);
    alarms(new int[nights]);

    assertThat(alarms(1)).containsExactly(state);
  }

  @Test
  void theNightsOfAnEarlierFixDoNotMakeAnIssueRare() {
    for (int fixedFor : List.of(100, 2)) {
      alarms(30);
      IntStream.range(0, fixedFor).forEach(_ -> night());
    }
    assertThat(alarms(30)).containsExactly("back!");
  }

  @Test
  void aRareVariantJoinsItsIssueButABugThatReplacesAnotherDoesNot() {
    night(VOTES, new Failing("two_leaders", "after a pause", 0, 1, 1));
    night(
        VOTES,
        new Failing("vote_once", "after a restart", 20, 21, 1),
        new Failing("two_leaders", "elected", 0, 1, 1));
    assertThat(issues())
        .singleElement()
        .matches(issue -> issue.alarming() && issue.symptoms().size() == 4);

    night(new Failing("vote_once", "after a timeout", 0, 3, 1));
    assertThat(issues()).extracting(Issue::state).containsExactly("new", "gone");
  }

  @Test
  void aRareVariantJoinsTheIssueThatExplainsItBeforeOneThatHadItsQuestion() {
    night(VOTES, new Failing("two_leaders", "after a pause", 20, 25, 3));
    night(VOTES, new Failing("two_leaders", "elected", 0, 1, 1));
    assertThat(issues())
        .extracting(issue -> issue.state() + " " + questions(issue))
        .containsExactly("new two_leaders vote_once", "gone two_leaders");
  }

  @Test
  void oneRunIsEnoughForAQuestionThatHasNothingToDoWithAKnownFailure() {
    night(VOTES);
    night(VOTES, new Failing("books", "duplicate", 0, 1, 3));
    assertThat(issues().getFirst()).matches(issue -> issue.alarming() && issue.runs() == 1);
  }

  @Test
  void aQuestionsFirstFailureIsNewThoughItsRunsAlsoFailKnownQuestions() {
    night(VOTES, new Failing("two_leaders", "elected", 0, 5, 1));
    night();
    night(
        new Failing("vote_once", "after a restart", 0, 2, 3),
        new Failing("two_leaders", "after a restart", 0, 2, 3),
        new Failing("books", "duplicate", 0, 2, 3));
    assertThat(issues().getFirst()).matches(issue -> issue.alarming() && issue.runs() == 2);
  }

  @Test
  void halfOfAGroupsQuestionsAreNotMostOfThem() {
    night(VOTES, MONEY);
    night(
        new Failing("vote_once", "after a restart", 0, 2, 5),
        new Failing("books", "after a restart", 0, 2, 5));
    assertThat(issues().getFirst()).matches(issue -> issue.alarming() && issue.runs() == 2);
  }

  @Test
  void theSameWaysWithNewSeedsSeldomRaiseAnAlarm() {
    Random dice = new Random(1);
    int alarms = 0;
    var had = new HashSet<Fingerprint>();
    for (int night = 0; night < 200; night++) {
      if (line.nights.size() == 20) {
        had.clear();
        line.nights.clear();
      }
      // Each key is half as common as the one before, so a new one keeps turning up.
      night(
          IntStream.range(0, 30)
              .filter(_ -> dice.nextInt(3) == 0)
              .mapToObj(
                  run ->
                      new Failing(
                          "vote_once",
                          "way " + Integer.numberOfTrailingZeros(dice.nextInt()),
                          run,
                          run + 1,
                          1))
              .toArray(Failing[]::new));
      var alarming = new HashSet<>(tonight.answer().marks().alarming());
      for (Fingerprint print : tonight.tonight().runs().fingerprints()) {
        boolean isFirst = had.add(print);
        assertThat(tonight.answer().marks().novel().contains(print)).isEqualTo(isFirst);
        if (isFirst) {
          assertThat(alarming.remove(print)).as("an alarm for %s", print).isTrue();
        }
      }
      alarms += line.nights.size() > 3 && !alarming.isEmpty() ? 1 : 0;
    }
    assertThat(alarms).isLessThan(5);
  }

  @Test
  void aFailureThatOnlySharesAProcessWithAKnownOneIsNoVariant() {
    Failing everywhere = new Failing("vote_once", "second vote", 0, 30, 1);
    night(everywhere, MONEY);
    night(everywhere);
    Subjects same = failure(everywhere).subjects();
    var other = new Subjects(same.processes(), BitSet.valueOf(new long[] {8}), same.sorts());
    List<List<Failure>> runs = runs(everywhere);
    runs.add(List.of(failure(everywhere), new Failure(new Fingerprint("books", "lost"), other)));
    tonight = line.record(line.batch(SUITE, runs));
    assertThat(issues())
        .extracting(issue -> issue.state() + " " + questions(issue))
        .containsExactly("new books", "ongoing vote_once", "gone books");
  }

  @Test
  void aBugIsNotPutDownToAnIssueThatNearlyEveryRunHas() {
    for (int night = 0; night < 2; night++) {
      var runs = new ArrayList<List<Failure>>();
      for (int run = 0; run < 20_000; run++) {
        runs.add(new ArrayList<>(run % 25 == 24 ? List.of() : List.of(failure(VOTES))));
        if (night == 0 ? run == 24 : run < 150) {
          runs.getLast().add(PlayedLine.failure("books", "way " + night, 3));
        }
      }
      tonight = line.record(line.batch(SUITE, runs));
    }
    assertThat(issues().getFirst()).matches(issue -> issue.alarming() && issue.runs() == 150);
  }

  @Test
  void aStoredIssueNamesAFailureAndExcusesNone() {
    night(VOTES);
    Failing other = new Failing("vote_once", "after a restart", 10, 14, 1);
    line.issues.add(IssueRow.of(id(VOTES), List.of(id(VOTES), id(LEADERS), id(other)), null, null));
    for (Failing unreported : List.of(LEADERS, other)) {
      Gate gate = line.compare(line.batch(SUITE, runs(VOTES, unreported)));
      assertThat(gate.answer().issues()).singleElement().matches(Issue::alarming);
    }
  }

  @Test
  void aVariantThatSurgesIsAlarmingOnceEvenIfMuted() {
    Failing rare = new Failing("vote_once", "after a restart", 20, 21, 1);
    night(VOTES);
    night(VOTES, rare);
    night(VOTES);
    mute(VOTES, rare);
    night(VOTES, new Failing("vote_once", "after a restart", 20, 30, 1));
    assertThat(issues()).singleElement().matches(issue -> issue.escalating() && issue.alarming());
    night(VOTES, new Failing("vote_once", "after a restart", 20, 30, 1));
    assertThat(issues()).noneMatch(Issue::alarming);
  }

  @Test
  void aMutedIssueThatCreepsBeyondItsRateIsAlarmingOnce() {
    runsANight = 100;
    alarms(4);
    mute(new Failing("vote_once", "second vote", 0, 4, 1));
    assertThat(alarms(7, 12, 20, 22)).containsExactly("ongoing", "ongoing", "ongoing!", "ongoing");
  }

  @Test
  void aQuestionsFirstFailureIsNewThoughAMutedIssueExplainsIt() {
    night(VOTES);
    mute(VOTES);
    night(VOTES, new Failing("two_leaders", "elected", 0, 1, 1));
    assertThat(issues())
        .filteredOn(Issue::alarming)
        .extracting(NightComparisonTest::questions)
        .containsExactly("two_leaders");
  }

  @Test
  void oneOfTwoBugsThatBeganTogetherIsBackThoughTheOtherNeverLeft() {
    Failing second = new Failing("vote_once", "after a restart", 10, 25, 1);
    night(VOTES, second);
    night(VOTES);
    night(VOTES);
    night(VOTES, second);
    assertThat(issues()).singleElement().matches(it -> it.alarming() && "back".equals(it.state()));
  }

  @Test
  void aFewRunsAreNoVariantOfABugThatWasFixed() {
    night(VOTES);
    night();
    night(new Failing("vote_once", "after a restart", 0, 1, 1));
    assertThat(issues()).extracting(Issue::state).containsExactly("new", "gone");
  }

  @Test
  void aShortNightEndsNoIssue() {
    night(VOTES);
    runsANight = 26;
    night();
    assertThat(issues()).extracting(Issue::state).containsExactly("ongoing");
    runsANight = 30;
    assertThat(alarms(10)).containsExactly("ongoing");
  }

  @Test
  void aMergeMakesAFailureOldOnlyIfItsQuestionHasFailedInTheOtherIssue() {
    Failing other = new Failing("vote_once", "after a restart", 10, 14, 5);
    night(VOTES);
    for (Failing merged : List.of(other, MONEY)) {
      var merge = new IssueRow.Merge(id(VOTES), "one bug");
      line.issues.add(IssueRow.of(id(merged), List.of(id(merged)), null, merge));
      assertThat(line.compare(line.batch(SUITE, runs(VOTES, merged))).answer().issues())
          .singleElement()
          .matches(issue -> issue.alarming() == (merged == MONEY))
          .matches(issue -> issue.symptoms().stream().noneMatch(Issue.Symptom::variant));
    }
  }

  /** The one issue's state on further nights, on which so many runs have it. */
  private List<String> alarms(int... failed) {
    List<String> states = new ArrayList<>();
    for (int runs : failed) {
      night(new Failing("vote_once", "second vote", 0, runs, 1));
      Issue issue = issues().getFirst();
      states.add(issue.state() + (issue.alarming() ? "!" : ""));
    }
    return states;
  }

  /** As one issue, at the rates that they have here. */
  private void mute(Failing... all) {
    var failures =
        Stream.of(all)
            .map(
                it ->
                    new IssueRow.MutedFailure(
                        it.question, "w", it.key, it.to - it.from, runsANight, "main"))
            .toList();
    List<String> prints = Stream.of(all).map(NightComparisonTest::id).toList();
    line.issues.add(
        IssueRow.of(
            id(all[0]),
            prints,
            new IssueRow.Mute("known", failures, null, null, false, true),
            null));
  }

  private void night(Failing... failing) {
    tonight = line.record(line.batch(SUITE, runs(failing)));
  }

  private List<List<Failure>> runs(Failing... failing) {
    var runs = new ArrayList<List<Failure>>();
    IntStream.range(0, runsANight)
        .forEach(
            run ->
                runs.add(
                    Stream.of(failing)
                        .filter(it -> it.from <= run && run < it.to)
                        .map(NightComparisonTest::failure)
                        .toList()));
    return runs;
  }

  private static Failure failure(Failing failing) {
    return PlayedLine.failure(failing.question, failing.key, failing.subject);
  }

  private static String id(Failing failing) {
    return failure(failing).fingerprint().id();
  }

  private List<Issue> issues() {
    return tonight.answer().issues();
  }

  private static String questions(Issue issue) {
    return String.join(" ", issue.symptoms().stream().map(Issue.Symptom::question).toList());
  }
}
