package io.cutcheck.view.digest;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DigestAccumulatorTest {
  private static final VerdictSummary FINE =
      new VerdictSummary(Status.NEVER_HELD, false, false, "", List.of());

  private final DigestAccumulator accumulator;

  DigestAccumulatorTest() throws SuiteError {
    String toml = "[first]\nquery = 'possibly false'\n[second]\nquery = 'possibly false'\n";
    accumulator = new DigestAccumulator(Suite.parse(toml), 3);
  }

  @Test
  void onlyARunWithNothingTheMatterPasses() {
    accumulator.add(RunTraits.named("fine"), List.of(FINE, FINE), null);
    accumulator.add(RunTraits.named("unsealed"), List.of(FINE, FINE), "unsealed");
    accumulator.add(
        RunTraits.named("warned"),
        List.of(new VerdictSummary(Status.NEVER_HELD, true, false, "typo?", List.of()), FINE),
        null);
    accumulator.add(
        RunTraits.named("incomplete"),
        List.of(new VerdictSummary(Status.INCOMPLETE, false, false, "budget", List.of()), FINE),
        null);
    accumulator.add(
        RunTraits.named("invalid"),
        List.of(new VerdictSummary(Status.INVALID, false, false, "no x", List.of()), FINE),
        null);
    accumulator.add(
        RunTraits.named("running"),
        List.of(new VerdictSummary(Status.RUNNING, false, false, null, List.of()), FINE),
        null);
    accumulator.add(
        RunTraits.named("failed"),
        List.of(FINE, new VerdictSummary(Status.HELD, false, false, "x on a", List.of())),
        null);
    accumulator.addWithout(BatchDigest.Kind.REJECTED, "malformed", "rejected");

    BatchDigest digest = accumulator.digest("b", "s");
    assertThat(List.of(digest.runs(), digest.failed(), digest.doubtful(), digest.running()))
        .containsExactly(8, 1, 5, 1);
    assertThat(digest.passed()).isEqualTo(1);
    assertThat(digest.queries())
        .extracting(BatchDigest.Row::name)
        .containsExactly("second", "first");
    assertThat(digest.queries().getLast().groups())
        .extracting(BatchDigest.Group::kind)
        .containsExactly("invalid", "incomplete", "warned");
  }

  @Test
  void aNightOfDifferentFailuresIsCountedWholeAndListedBriefly() {
    for (int run = 0; run < 20_000; run++) {
      String key = run % 4 == 3 ? "the usual" : "x on n" + run;
      accumulator.add(
          RunTraits.named("r" + run),
          List.of(new VerdictSummary(Status.HELD, false, false, key, List.of()), FINE),
          null);
    }
    List<BatchDigest.Group> groups = accumulator.digest("b", "s").queries().getFirst().groups();
    assertThat(groups.getFirst())
        .isEqualTo(
            new BatchDigest.Group(
                "failed",
                "the usual",
                5000,
                List.of("r3", "r7", "r11"),
                0,
                List.of(),
                List.of(),
                null,
                null));
    assertThat(groups.stream().mapToInt(BatchDigest.Group::count).sum()).isEqualTo(20_000);
    assertThat(accumulator.digest("b", "s").markdown("http://a")).hasSizeLessThan(3000);
  }

  @Test
  void aGroupStartsWithItsSmallestRunAndNamesWhatPassingRunsLack() {
    for (int run = 0; run < 100; run++) {
      boolean fails = run % 10 == 0;
      var tags =
          List.of("os=linux", "seed=" + run, fails || run % 10 == 1 ? "disk=slow" : "disk=fast");
      var failure =
          new VerdictSummary(Status.HELD, false, false, "x", List.of("crash", "step " + run));
      accumulator.add(
          new RunTraits("r" + run, 1000 - run, tags), List.of(fails ? failure : FINE, FINE), null);
    }
    BatchDigest.Group group = accumulator.digest("b", "s").queries().getFirst().groups().getFirst();
    assertThat(group.runs()).containsExactly("r90", "r80", "r70");
    assertThat(group.tags()).containsExactly(new BatchDigest.CommonTag("disk=slow", 10, 10, 90));
    assertThat(group.leadUp()).containsExactly("crash");
  }

  @Test
  void aDigestLeadsWithItsIssuesAndItsRunsTags() {
    for (int run = 0; run < 30; run++) {
      var failure = new VerdictSummary(Status.HELD, false, false, "x", List.of());
      accumulator.add(
          new RunTraits("r" + run, 9, List.of("commit=abc", "seed=" + run)),
          List.of(FINE, run < 4 ? failure : FINE),
          null);
    }
    Fingerprint print = accumulator.failures("b", "s").fingerprints().getFirst();
    var symptom = new Issue.Symptom(print.question(), print.key(), 4, "b", "r0", "s", false);
    var issue =
        new Issue(
            print.id(),
            "new",
            false,
            true,
            false,
            null,
            null,
            List.of(),
            4,
            "b",
            "b",
            List.of(symptom),
            List.of(),
            List.of(),
            List.of(),
            false,
            false,
            false,
            null);
    BatchDigest digest =
        accumulator
            .digest("b", "s")
            .judged(null, null, null, List.of(issue), List.of(), Fingerprint::id);

    String id = digest.queries().getFirst().groups().getFirst().issue();
    assertThat(digest.markdown("http://a"))
        .containsSubsequence(
            "Tags: `commit=abc`.",
            "- **new** [`%s`](http://a/#/suites/s/issues/%1$s), in 4 runs: `second`".formatted(id),
            "## `second`");
  }

  @Test
  void theDearestAndTheUndecidedQuestionsAreNamed() {
    var open = new VerdictSummary(Status.INCOMPLETE, false, false, "budget", List.of());
    accumulator.add(RunTraits.named("r"), List.of(open, FINE), null);
    accumulator.addCosts(List.of(500L, 1500L));
    assertThat(accumulator.digest("b", "s").markdown(""))
        .containsSubsequence("`second` took 1.50 s, 75% of all", "`first` took 0.50 s, 25% of all")
        .endsWith("## Undecided questions\n\n- `first` ran out of budget in 1 run\n");
    accumulator.add(RunTraits.named("r2"), List.of(open, FINE), null);
    accumulator.addCosts(List.of(750L, 0L));
    assertThat(accumulator.digest("b", "s").markdown(""))
        .contains("`first` ran out of budget in 2 runs, and took 1.25 s in all. Give it a");
  }

  @Test
  void theWorstRunOfAFinallyIsCalledItsHighest() throws Exception {
    var values = new DigestAccumulator(Suite.parse("[q]\nquery = 'finally 1'"), 10);
    var measured = new VerdictSummary(Status.MEASURED, false, false, "", List.of());
    values.add(RunTraits.named("r"), List.of(measured), null);
    values.addPeaks("r", Map.of(0, 7L));
    assertThat(values.digest("b", "s").markdown("")).contains("median 7; highest in `r`");
  }

  @Test
  void textFromLogsCannotLeaveItsCodeSpan() {
    accumulator.addWithout(BatchDigest.Kind.REJECTED, "`\n\n# <img src=x> @all\u001b[2J", "r");
    assertThat(accumulator.digest("b", "s").markdown(""))
        .contains("`' # <img src=x> @all [2J`: `r`\n");
  }

  @Test
  void verdictsThatWereConfirmedOnlyInPartAreCounted() throws Exception {
    DigestAccumulator accumulator =
        new DigestAccumulator(Suite.parse("[q]\nquery = 'possibly false'"), 10);
    accumulator.add(RunTraits.named("whole"), List.of(FINE), null);
    accumulator.add(
        RunTraits.named("part"),
        List.of(new VerdictSummary(Status.NEVER_HELD, false, true, "", List.of())),
        null);

    assertThat(accumulator.digest("batch", "suite").markdown(""))
        .contains("2 never_held (1 confirmed only in part)");
  }
}
