package io.cutcheck.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.view.Tally.Note;
import java.util.List;
import org.junit.jupiter.api.Test;

class TallyTest {
  private static final Note FINE = new Note(Status.NEVER_HELD, false, false, "");

  private final Tally tally;

  TallyTest() throws SuiteError {
    String toml = "[first]\nquery = 'possibly false'\n[second]\nquery = 'possibly false'\n";
    tally = new Tally(Suite.parse(toml), 3);
  }

  @Test
  void onlyARunWithNothingTheMatterPasses() {
    tally.add("fine", List.of(FINE, FINE), null);
    tally.add("unsealed", List.of(FINE, FINE), "unsealed");
    tally.add("warned", List.of(new Note(Status.NEVER_HELD, true, false, "typo?"), FINE), null);
    tally.add(
        "incomplete", List.of(new Note(Status.INCOMPLETE, false, false, "budget"), FINE), null);
    tally.add("invalid", List.of(new Note(Status.INVALID, false, false, "no x"), FINE), null);
    tally.add("running", List.of(new Note(Status.RUNNING, false, false, null), FINE), null);
    tally.add("failed", List.of(FINE, new Note(Status.HELD, false, false, "x on a")), null);
    tally.addWithout(Digest.Kind.REJECTED, "malformed", "rejected");

    Digest digest = tally.digest("b", "s");
    assertThat(List.of(digest.runs(), digest.failed(), digest.doubtful(), digest.running()))
        .containsExactly(8, 1, 5, 1);
    assertThat(digest.passed()).isEqualTo(1);
    assertThat(digest.queries()).extracting(Digest.Row::name).containsExactly("second", "first");
    assertThat(digest.queries().getLast().groups())
        .extracting(Digest.Group::kind)
        .containsExactly("invalid", "incomplete", "warned");
  }

  @Test
  void aNightOfDifferentFailuresIsCountedWholeAndListedBriefly() {
    for (int run = 0; run < 20_000; run++) {
      String key = run % 4 == 3 ? "the usual" : "x on n" + run;
      tally.add("r" + run, List.of(new Note(Status.HELD, false, false, key), FINE), null);
    }
    List<Digest.Group> groups = tally.digest("b", "s").queries().getFirst().groups();
    assertThat(groups.getFirst())
        .isEqualTo(new Digest.Group("failed", "the usual", 5000, List.of("r3", "r7", "r11")));
    assertThat(groups.stream().mapToInt(Digest.Group::count).sum()).isEqualTo(20_000);
    assertThat(tally.digest("b", "s").markdown("http://a")).hasSizeLessThan(3000);
  }

  @Test
  void textFromLogsCannotLeaveItsCodeSpan() {
    tally.addWithout(Digest.Kind.REJECTED, "`\n\n# <img src=x> @all\u001b[2J", "r");
    assertThat(tally.digest("b", "s").markdown("")).contains("`' # <img src=x> @all [2J`: `r`\n");
  }

  @Test
  void verdictsThatWereConfirmedOnlyInPartAreCounted() throws Exception {
    Tally tally = new Tally(Suite.parse("[q]\nquery = 'possibly false'"), 10);
    tally.add("whole", List.of(FINE), null);
    tally.add("part", List.of(new Note(Status.NEVER_HELD, false, true, "")), null);

    assertThat(tally.digest("batch", "suite").markdown(""))
        .contains("2 never_held (1 confirmed only in part)");
  }
}
