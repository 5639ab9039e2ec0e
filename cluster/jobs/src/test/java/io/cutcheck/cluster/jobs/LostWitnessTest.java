package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.check.Certification;
import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.Findings;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Processor;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.cluster.simulation.RowFixtures;
import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The report of an earlier engine is lost, which decided more within the same budget. */
class LostWitnessTest {
  private static final String SUITE =
      "[peak]\nquery = 'highest sum(p.x for p in procs) % 2'\nbudget = 0";

  @Test
  void itIsLookedForWithALargerBudget() throws Exception {
    assertThat(statusAfter("m")).isEqualTo(Status.MEASURED);
  }

  @Test
  void noOtherQuestionGetsThatBudget() throws Exception {
    assertThat(List.of(statusAfter("r"), statusAfter("i"))).containsOnly(Status.INCOMPLETE);
  }

  @Test
  void oneThatNoBudgetFindsComesBackToo() {
    var cut = new Outcome.Witness(List.of("b", "a"), List.of(70_000, 0));
    Question question = Question.adHoc("possibly true");
    var tooLarge = Verdict.of(question, new Outcome.Incomplete("search", "nothing", 0), List.of());
    var recorded =
        new RecordedVerdicts(
            byAnEarlierEngine(Verdict.of(question, new Outcome.Held("search", cut), List.of())));

    Verdict again = recorded.orWithKeptWitness(0, tooLarge, List.of("a", "b"));
    Verdict restored = recorded.restoredFrom(report(again)).orElseThrow().verdicts().getFirst();

    assertThat(restored.outcome())
        .isEqualTo(
            new Outcome.Held(
                "recorded", new Outcome.Witness(List.of("a", "b"), List.of(0, 70_000))));
    assertThat(Certification.isPartial(restored)).isTrue();
  }

  @Test
  void soDoAKeyThatIsNotLinearizableAndAHeldThatNeedsNoWitness() {
    var cut = new Outcome.Witness(List.of("a", "b"), List.of(3, 0));
    Question question = Question.adHoc("possibly true");
    var open = Verdict.of(question, new Outcome.Incomplete("search", "nothing", 0), List.of());
    for (Outcome.Witness witness :
        List.of(
            cut.withKey(new GraphNode(List.of("a \"key\"\n\uD800"), false)),
            cut.withKey(new GraphNode(List.of("7", ""), true)),
            Outcome.Witness.NONE)) {
      var first = Verdict.of(question, new Outcome.Held("graph", witness), List.of());
      var recorded = new RecordedVerdicts(byAnEarlierEngine(first));

      Verdict again = recorded.orWithKeptWitness(0, open, List.of("a", "b"));

      assertThat(recorded.restoredFrom(report(again)).orElseThrow().verdicts().getFirst().outcome())
          .isEqualTo(new Outcome.Held("recorded", witness));
    }
  }

  @Test
  void aKeptPeakComesBackWithinItsOwnBudget() throws Exception {
    Question question = Suite.parse(SUITE).questions().getFirst();
    Verdict first =
        new Checker(trace()).check(question.withBudget(Long.MAX_VALUE), CheckOptions.DEFAULT);
    var peak = (Outcome.Measured) first.outcome();

    assertThat(verdictAfter(byAnEarlierEngine(first)).outcome())
        .isEqualTo(new Outcome.Measured("recorded", peak.value(), peak.witness()));
  }

  @Test
  void aPeakWithNoWitnessIsNotShownAndStaysInItsRow() {
    var results = new Results("m", false, List.of(), Map.of(0, 7L));
    var open =
        Verdict.of(
            Question.adHoc("highest 7"), new Outcome.Incomplete("search", "nothing", 0), List.of());

    var recorded = new RecordedVerdicts(Findings.none(1).with(results));

    Verdict again = recorded.orWithKeptWitness(0, open, List.of("a"));
    Report restored = recorded.restoredFrom(report(again)).orElseThrow();

    assertThat(restored.verdicts().getFirst().status()).isEqualTo(Status.FAILED);
    assertThat(recorded.with(restored).results())
        .isEqualTo(new Results("m", false, List.of(0), Map.of(0, 7L)));
    assertThat(recorded.restoredFrom(report(open.withOutcome(new Outcome.Failed("no memory")))))
        .as("another attempt may yet find the witness")
        .isEmpty();
  }

  @Test
  void aWitnessThatTheRowHasNoRoomForFailsItsQuestionAndKeepsItsStatus() {
    List<String> processes = IntStream.range(0, 4000).mapToObj(n -> "p" + n).toList();
    var held = new Outcome.Held("linear", Outcome.Witness.of(processes, new int[4000]));
    var verdict = Verdict.of(Question.adHoc("possibly true"), held, List.of());
    Report ten = report(verdict).withVerdicts(Collections.nCopies(10, verdict));

    Findings row = new RecordedVerdicts(Findings.none(10)).with(ten);
    assertThat(row.witnesses().size()).isBetween(8, 9);
    var recorded =
        new RecordedVerdicts(new Findings(row.results(), row.failures(), "1.0", row.witnesses()));
    var open = verdict.withOutcome(new Outcome.Incomplete("search", "nothing", 0));

    List<Verdict> again =
        IntStream.range(0, 10)
            .mapToObj(i -> recorded.orWithKeptWitness(i, open, processes))
            .toList();
    Report restored = recorded.restoredFrom(ten.withVerdicts(again)).orElseThrow();

    assertThat(restored.verdicts())
        .extracting(Verdict::status)
        .containsOnly(Status.HELD, Status.FAILED)
        .filteredOn(Status.HELD::equals)
        .hasSize(row.witnesses().size());
    assertThat(recorded.with(restored).results().statuses()).isEqualTo(row.results().statuses());
  }

  @Test
  void aKeptWitnessHidesNoContradiction() {
    Question question = Question.adHoc("possibly true");
    var held = new Outcome.Held("search", new Outcome.Witness(List.of("a"), List.of(1)));
    var recorded = new RecordedVerdicts(byAnEarlierEngine(Verdict.of(question, held, List.of())));
    var never = Verdict.of(question, new Outcome.NeverHeld("linear", "all"), List.of());

    assertThat(recorded.areContradictedBy(0, recorded.orWithKeptWitness(0, never, List.of("a"))))
        .isTrue();
  }

  private static Findings byAnEarlierEngine(Verdict verdict) {
    Findings found = new RecordedVerdicts(Findings.none(1)).with(report(verdict));
    return new Findings(found.results(), found.failures(), "1.0", found.witnesses());
  }

  private static Report report(Verdict verdict) {
    return new Report(
        "run", Report.ENGINE, 1, 2, true, false, List.of(), List.of(verdict), Map.of());
  }

  /** With no witness in the row, as when the report was lost before 3.0. */
  private static Status statusAfter(String letters) throws Exception {
    return verdictAfter(Findings.none(1).with(Results.running(1).withStatuses(letters))).status();
  }

  private static Trace trace() throws Exception {
    Map<String, String> logs = new HashMap<>();
    for (int process = 0; process < 9; process++) {
      logs.put("n" + process + ".jsonl", "{\"set\":{\"x\":%d}}\n".repeat(4).formatted(2, 4, 6, 8));
    }
    return Traces.read(RunSource.ofLogs("run", logs));
  }

  private static Verdict verdictAfter(Findings recorded) throws Exception {
    var rows = new RowFixtures(new MemoryCatalog());
    rows.addRun("run", List.of("a"));
    rows.addSuite("suite", SUITE, 1);
    CheckId id = rows.assign("run", "suite", JobClaim.of(JobOrigin.BACKGROUND));
    rows.update(id, check -> check.with(null, recorded));
    var scheduler = new Scheduler(1, 1 << 30, Processor.SYSTEM, Clock.SYSTEM);
    try (Permit permit = scheduler.request(WorkClass.RECHECK, 1, 1)) {
      var attempt =
          new JobAttempt(
              new QueuedJob(
                  JobRecord.recent(rows.catalog(), id).orElseThrow(), false, 1, Clock.SYSTEM),
              JobRecord.recent(rows.catalog(), id).orElseThrow(),
              Optional.empty(),
              Suite.parse(SUITE),
              permit,
              Clock.SYSTEM);
      attempt.run(LostWitnessTest::trace, _ -> CheckOptions.DEFAULT);
      return attempt.report(false).orElseThrow().verdicts().getFirst();
    }
  }
}
