package io.cutcheck.view.digest;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.view.digest.DigestAccumulator.VerdictSummary;
import java.util.List;
import org.junit.jupiter.api.Test;

class DigestAccumulatorTest {
  private static final VerdictSummary FINE =
      new VerdictSummary(Status.NEVER_HELD, false, false, "");

  private final DigestAccumulator accumulator;

  DigestAccumulatorTest() throws SuiteError {
    String toml = "[first]\nquery = 'possibly false'\n[second]\nquery = 'possibly false'\n";
    accumulator = new DigestAccumulator(Suite.parse(toml), 3);
  }

  @Test
  void onlyARunWithNothingTheMatterPasses() {
    accumulator.add("fine", List.of(FINE, FINE), null);
    accumulator.add("unsealed", List.of(FINE, FINE), "unsealed");
    accumulator.add(
        "warned", List.of(new VerdictSummary(Status.NEVER_HELD, true, false, "typo?"), FINE), null);
    accumulator.add(
        "incomplete",
        List.of(new VerdictSummary(Status.INCOMPLETE, false, false, "budget"), FINE),
        null);
    accumulator.add(
        "invalid", List.of(new VerdictSummary(Status.INVALID, false, false, "no x"), FINE), null);
    accumulator.add(
        "running", List.of(new VerdictSummary(Status.RUNNING, false, false, null), FINE), null);
    accumulator.add(
        "failed", List.of(FINE, new VerdictSummary(Status.HELD, false, false, "x on a")), null);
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
          "r" + run, List.of(new VerdictSummary(Status.HELD, false, false, key), FINE), null);
    }
    List<BatchDigest.Group> groups = accumulator.digest("b", "s").queries().getFirst().groups();
    assertThat(groups.getFirst())
        .isEqualTo(new BatchDigest.Group("failed", "the usual", 5000, List.of("r3", "r7", "r11")));
    assertThat(groups.stream().mapToInt(BatchDigest.Group::count).sum()).isEqualTo(20_000);
    assertThat(accumulator.digest("b", "s").markdown("http://a")).hasSizeLessThan(3000);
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
    accumulator.add("whole", List.of(FINE), null);
    accumulator.add("part", List.of(new VerdictSummary(Status.NEVER_HELD, false, true, "")), null);

    assertThat(accumulator.digest("batch", "suite").markdown(""))
        .contains("2 never_held (1 confirmed only in part)");
  }
}
