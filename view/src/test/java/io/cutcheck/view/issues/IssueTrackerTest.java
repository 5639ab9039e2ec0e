package io.cutcheck.view.issues;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.view.issues.NightFailures.Failure;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IssueTrackerTest {
  /** The runs from one number up to another fail a question, for a reason about one subject. */
  private record Failing(String question, String key, int from, int to, int subject) {}

  private static final Failing VOTES = new Failing("vote_once", "second vote", 0, 10, 1);
  private static final Failing LEADERS = new Failing("two_leaders", "elected", 0, 4, 2);
  private static final Failing MONEY = new Failing("books", "duplicate", 8, 20, 3);

  private final List<NightFailures> nights = new ArrayList<>();
  private int runsANight = 30;

  @Test
  void questionsThatFailTogetherForOneCauseAreOneIssue() {
    night(VOTES, new Failing("two_leaders", "elected", 0, 5, 2), MONEY);
    assertThat(issues())
        .extracting(IssueTrackerTest::questions)
        .containsExactly("books", "vote_once two_leaders");
  }

  @Test
  void twoBugsThatFailEveryRunStayApartUnlessTheirReasonsMeet() {
    night(
        new Failing("vote_once", "a", 0, 30, 1),
        new Failing("two_leaders", "b", 0, 30, 1),
        new Failing("books", "c", 0, 30, 3));
    assertThat(issues())
        .extracting(IssueTrackerTest::questions)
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
        .matches(issue -> issue.state().equals("back") && !issue.alarming());
  }

  @Test
  void anIssueThatHadSurelyLeftIsBackThoughOnlyTwoRunsHaveIt() {
    night(VOTES);
    IntStream.range(0, 7).forEach(_ -> night());
    assertThat(alarms(2, 10, 30)).containsExactly("back!", "ongoing", "ongoing!");
  }

  @Test
  void aReturnThatWasTooRareToTellIsJudgedAgainUntilItRaisesAnAlarm() {
    night(VOTES);
    night();
    assertThat(alarms(1, 1, 10, 10)).containsExactly("back", "ongoing", "back!", "ongoing");
  }

  @Test
  void aFingerprintEscalatesThoughOnlyItsStoredIssueRemembersIt() {
    Failing usual = new Failing("vote_once", "second vote", 0, 3, 1);
    night(usual, new Failing("vote_once", "after a restart", 3, 4, 1));
    night(usual);
    night(usual);
    night(usual, new Failing("vote_once", "after a restart", 3, 30, 1));
    List<KnownIssue> stored = tracker(List.of()).founded();
    assertThat(tracker(stored).issues()).singleElement().matches(Issue::escalating);

    nights.removeFirst();
    assertThat(tracker(stored).issues()).singleElement().matches(Issue::escalating);
  }

  @Test
  void anAbsenceThatWasExcusedIsStillJudgedAfterAnother() {
    assertThat(alarms(3, 0, 0, 0, 0, 0, 0, 0, 1, 0, 4, 4).subList(8, 12))
        .containsExactly("back", "gone", "back!", "ongoing");
  }

  @Test
  void anOldNightsExpiryDoesNotMoveAnAlarmIntoThePast() {
    List<String> then = alarms(1, 0, 0, 0, 0, 0, 0, 0, 3, 0, 0, 3);
    nights.removeFirst();
    assertThat(List.of(then.getLast(), alarms(6).getFirst())).contains("back!");
  }

  @Test
  void norDoesThatOfTheFirstOfSeveralInARow() {
    List<String> then = alarms(1, 5, 0, 3);
    nights.removeFirst();
    assertThat(List.of(then.getLast(), alarms(6).getFirst())).contains("back!");
  }

  @Test
  void norDoesAnAlarmThatItPutsOffStandForALaterAbsence() {
    runsANight = 10;
    List<String> then = alarms(6, 1, 0, 0, 0, 2, 0, 9);
    nights.removeFirst();
    assertThat(List.of(then.getLast(), alarms(9).getFirst())).contains("back!");
  }

  @Test
  void aNightWhoseFailuresAreAllInDoubtStillShowsThatAnAbsenceIsTooLong() {
    runsANight = 10;
    var doubted = new NightFailures("doubted", "s", Set.of("vote_once"));
    for (int run = 0; run < runsANight; run++) {
      doubted.add("r" + run, List.of());
      doubted.addInDoubt(failure(VOTES));
    }
    nights.add(doubted);
    assertThat(alarms(1, 0, 0, 0, 1).getLast()).isEqualTo("back!");
  }

  @Test
  void soDoesOneThatFollowsTheLastSureFailure() {
    runsANight = 50;
    alarms(1);
    runsANight = 10;
    var doubted = new NightFailures("doubted", "s", Set.of("vote_once"));
    for (int run = 0; run < runsANight; run++) {
      doubted.add("r" + run, List.of());
      doubted.addInDoubt(failure(VOTES));
    }
    nights.add(doubted);
    assertThat(alarms(0, 3).getLast()).isEqualTo("back!");
  }

  @Test
  void norDoesAnotherQuestionOfItsThatMoreRunsWereAsked() {
    runsANight = 20;
    night(
        new Failing("vote_once", "second vote", 0, 3, 1),
        new Failing("two_leaders", "elected", 0, 1, 1));
    nights
        .getLast()
        .noteDecided(
            question -> {
              var runs = new BitSet();
              runs.set(0, "vote_once".equals(question) ? 3 : runsANight);
              return runs;
            });
    assertThat(alarms(0, 4).getLast()).isEqualTo("back!");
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
  void whatIsLeftOfAnExpiredNightDoesNotExcuseASurge() {
    Failing twoRuns = new Failing("vote_once", "second vote", 0, 2, 1);
    var pinned = new NightFailures("pinned", "s", Set.of("vote_once"));
    pinned.add("r0", List.of(failure(twoRuns)));
    nights.add(pinned);
    night(twoRuns);
    night(twoRuns);
    assertThat(alarms(2, 30)).containsExactly("ongoing", "ongoing!");
  }

  @Test
  void norDoThePinsOfManyNights() {
    Failing twoRuns = new Failing("vote_once", "second vote", 0, 2, 1);
    for (int i = 0; i < 30; i++) {
      var pinned = new NightFailures("pinned" + i, "s", Set.of("vote_once"));
      pinned.add("r0", List.of(failure(twoRuns)));
      nights.add(pinned);
    }
    assertThat(alarms(2, 2, 2, 14).getLast()).isEqualTo("ongoing!");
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

  @Test
  void aRareVariantIsNotNewButABugThatReplacesAnotherIs() {
    night(VOTES, new Failing("two_leaders", "after a pause", 0, 1, 1));
    night(
        VOTES,
        new Failing("vote_once", "after a restart", 20, 22, 1),
        new Failing("two_leaders", "elected", 0, 1, 1));
    assertThat(issues())
        .singleElement()
        .matches(issue -> !issue.alarming() && issue.symptoms().size() == 4);

    night(new Failing("vote_once", "after a timeout", 0, 3, 1));
    assertThat(issues()).extracting(Issue::state).containsExactly("new", "gone");
  }

  @Test
  void aRareVariantJoinsTheIssueThatExplainsItBeforeOneThatHadItsQuestion() {
    night(VOTES, new Failing("two_leaders", "after a pause", 20, 25, 3));
    night(VOTES, new Failing("two_leaders", "elected", 0, 1, 1));
    assertThat(issues())
        .extracting(issue -> issue.state() + " " + questions(issue))
        .containsExactly("ongoing vote_once two_leaders", "gone two_leaders");
  }

  @Test
  void butNotOneThatOnlySharesAProcessWithIt() {
    Failing everywhere = new Failing("vote_once", "second vote", 0, 30, 1);
    night(everywhere, MONEY);
    night(everywhere);
    Subjects same = failure(everywhere).subjects();
    var books =
        new Failure(
            new Fingerprint("books", "lost"),
            new Subjects(same.processes(), BitSet.valueOf(new long[] {8}), same.sorts()));
    nights.getLast().add("one more", List.of(failure(everywhere), books));
    assertThat(issues())
        .extracting(IssueTrackerTest::questions)
        .containsExactlyInAnyOrder("books books", "vote_once");
  }

  @Test
  void oneRunIsEnoughForAQuestionThatHasNothingToDoWithAKnownFailure() {
    night(VOTES);
    night(VOTES, new Failing("books", "duplicate", 0, 1, 3));
    assertThat(issues().getFirst()).matches(issue -> issue.alarming() && issue.runs() == 1);
  }

  @Test
  void aQuestionThatNeverFailedIsNoVariantForSharingAProcessWithAFailureOfEveryRun() {
    Failing everywhere = new Failing("vote_once", "second vote", 0, 30, 1);
    night(everywhere);
    night(everywhere);
    BitSet otherVariable = BitSet.valueOf(new long[] {8});
    Subjects same = failure(everywhere).subjects();
    var books =
        new Failure(
            new Fingerprint("books", "duplicate"),
            new Subjects(same.processes(), otherVariable, same.sorts()));
    nights.getLast().add("one more", List.of(failure(everywhere), books));
    assertThat(issues()).extracting(Issue::state).containsExactly("new", "ongoing");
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

  /** As when it was stored with the failures of a draft, or of a night that has been deleted. */
  @Test
  void aQuestionsFirstFailureIsAlarmingThoughAStoredIssueHasItsFingerprint() {
    List<String> prints =
        Stream.of(VOTES, LEADERS).map(failing -> failure(failing).fingerprint().id()).toList();
    var stored = new KnownIssue(prints.getFirst(), prints, false, null, null, null);
    night(VOTES);
    night(VOTES, LEADERS);

    assertThat(tracker(List.of(stored)).issues()).singleElement().matches(Issue::alarming);
    assertThat(tracker(List.of(stored.withMuted(true, null))).issues()).noneMatch(Issue::alarming);
  }

  @Test
  void aQuestionsFirstFailureIsNewThoughAMutedIssueExplainsIt() {
    night(VOTES);
    night(VOTES, new Failing("two_leaders", "elected", 0, 1, 1));
    var muted = List.of(tracker(List.of()).founded().getFirst().withMuted(true, "known"));
    assertThat(tracker(muted).issues())
        .filteredOn(Issue::alarming)
        .extracting(IssueTrackerTest::questions)
        .containsExactly("two_leaders");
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
  void aBugIsNotPutDownToAnIssueThatNearlyEveryRunHas() {
    var noise = failure(VOTES);
    for (int tonight = 0; tonight < 2; tonight++) {
      var night = new NightFailures("" + tonight, "s", Set.of("vote_once", "books"));
      for (int run = 0; run < 20_000; run++) {
        var failures = new ArrayList<Failure>(run % 25 == 24 ? List.of() : List.of(noise));
        if (tonight == 0 ? run == 24 : run < 150) {
          failures.add(failure(new Failing("books", "way " + tonight, 0, 0, 3)));
        }
        night.add("r" + run, failures);
      }
      nights.add(night);
    }
    assertThat(issues().getFirst()).matches(issue -> issue.alarming() && issue.runs() == 150);
  }

  @Test
  void aVariantThatSurgesIsAlarmingOnceEvenIfMuted() {
    night(VOTES);
    night(VOTES, new Failing("vote_once", "after a restart", 20, 21, 1));
    night(VOTES);
    List<KnownIssue> muted =
        List.of(tracker(List.of()).founded().getFirst().withMuted(true, "known"));
    night(VOTES, new Failing("vote_once", "after a restart", 20, 30, 1));
    assertThat(tracker(muted).issues())
        .singleElement()
        .matches(issue -> issue.escalating() && issue.alarming());
    night(VOTES, new Failing("vote_once", "after a restart", 20, 30, 1));
    assertThat(tracker(muted).issues()).noneMatch(Issue::alarming);
  }

  @Test
  void theSameBugsWithNewSeedsSeldomRaiseAnAlarm() {
    Random dice = new Random(1);
    int alarms = 0;
    for (int night = 0; night < 200; night++) {
      if (nights.size() == 20) {
        nights.clear();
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
      alarms += nights.size() > 3 && issues().stream().anyMatch(Issue::alarming) ? 1 : 0;
    }
    assertThat(alarms).isLessThan(5);
  }

  @Test
  void anIssueKeepsItsIdWhenItsFirstNightExpires() {
    night(VOTES, LEADERS, new Failing("vote_once", "after a restart", 10, 11, 1));
    night(new Failing("vote_once", "after a restart", 0, 9, 1));
    IssueTracker before = tracker(List.of());
    String id = before.issueOf(new Fingerprint("vote_once", "after a restart"));

    nights.removeFirst();
    assertThat(tracker(before.founded()).issues()).extracting(Issue::id).containsExactly(id);
    assertThat(issues()).as("without what was stored").extracting(Issue::id).doesNotContain(id);
  }

  @Test
  void aNewIssueThatIsMergedIntoAnOldOneIsNoLongerNew() {
    night(VOTES);
    night(VOTES, MONEY);
    IssueTracker tracker = tracker(List.of());
    KnownIssue money = tracker.find(tracker.issues().getFirst().id()).orElseThrow();
    KnownIssue votes = tracker.founded().getFirst();

    assertThat(tracker(List.of(money.withMergedInto(votes.id(), "one bug"))).issues())
        .singleElement()
        .matches(issue -> issue.id().equals(votes.id()) && !issue.alarming() && issue.runs() == 20)
        .extracting(Issue::merged)
        .isEqualTo(List.of(new Issue.Merged(money.id(), "one bug")));
    assertThat(
            tracker(
                    List.of(
                        money.withMergedInto(votes.id(), null),
                        votes.withMergedInto(money.id(), null)))
                .issues())
        .as("merged into each other")
        .hasSize(1);
  }

  @Test
  void nothingIsGoneWhileAVerdictIsMissingOrUnread() {
    night(VOTES);
    night(new Failing("vote_once", null, 0, 1, 1));
    assertThat(issues()).extracting(Issue::state).containsExactly("ongoing");
    assertThat(nights.getLast().unread()).isOne();
  }

  private void night(Failing... failing) {
    var night =
        new NightFailures("" + nights.size(), "s", Set.of("vote_once", "two_leaders", "books"));
    IntStream.range(0, runsANight)
        .forEach(
            run ->
                night.add(
                    "r" + run,
                    Stream.of(failing)
                        .filter(it -> it.from <= run && run < it.to)
                        .map(IssueTrackerTest::failure)
                        .toList()));
    nights.add(night);
  }

  private static Failure failure(Failing failing) {
    BitSet subject = new BitSet();
    subject.set(failing.subject);
    return new Failure(
        new Fingerprint(failing.question, failing.key), new Subjects(subject, subject, subject));
  }

  private IssueTracker tracker(List<KnownIssue> stored) {
    return new IssueTracker(stored, List.copyOf(nights));
  }

  private List<Issue> issues() {
    return tracker(List.of()).issues();
  }

  private static String questions(Issue issue) {
    return String.join(" ", issue.symptoms().stream().map(Issue.Symptom::question).toList());
  }
}
