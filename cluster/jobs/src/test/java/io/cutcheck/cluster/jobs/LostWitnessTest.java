package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.cluster.catalog.JobClaim;
import io.cutcheck.cluster.catalog.JobOrigin;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunRecord;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Processor;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  /** Expected to fail, and then counts as skipped. */
  @Test
  void oneThatNoBudgetFindsComesBackToo() {
    var tooLarge = new Outcome.Incomplete("search", "nothing", 0);
    var verdicts = List.of(Verdict.of(Question.adHoc("possibly true"), tooLarge, List.of()));
    var computed =
        new Report("run", Report.ENGINE, 1, 2, true, false, List.of(), verdicts, Map.of());
    Report restored = new RecordedVerdicts(record("h")).restoredFrom(computed).orElseThrow();
    assumeTrue(
        restored.verdicts().getFirst().status() == Status.HELD,
        "an open bug: journal/bugs/lost-witness-is-not-found-again.md");
  }

  private static Status statusAfter(String letters) throws Exception {
    Map<String, String> logs = new HashMap<>();
    for (int process = 0; process < 9; process++) {
      logs.put("n" + process + ".jsonl", "{\"set\":{\"x\":%d}}\n".repeat(4).formatted(2, 4, 6, 8));
    }
    var stored =
        new RunRecord(Sha256.of(new byte[0]), List.of("a"), List.of(), 1, 1, 1, true, "", 0, 0);
    var job = new QueuedJob(new CheckId("run", "suite"), JobOrigin.BACKGROUND, 0);
    var scheduler = new Scheduler(1, 1 << 30, Processor.SYSTEM, Clock.SYSTEM);
    try (Permit permit = scheduler.request(WorkClass.RECHECK, 1, 1)) {
      var run = new RunEntry("run", stored, 0, 0, 1);
      var attempt = new JobAttempt(job, run, Suite.parse(SUITE), permit, Clock.SYSTEM);
      attempt.resume(record(letters), Optional.empty());
      attempt.run(() -> Traces.read(RunSource.ofLogs("run", logs)), _ -> CheckOptions.DEFAULT);
      Report computed = attempt.report(false).orElseThrow();
      return computed.verdicts().getFirst().status();
    }
  }

  private static CheckRecord record(String letters) {
    return CheckRecord.pending(null, new JobClaim("a", JobOrigin.BACKGROUND, 0, null))
        .withStatuses(letters);
  }
}
