package io.cutcheck.check;

import static io.cutcheck.testkit.GossipRuns.LAGGING;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Question;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.testkit.GossipRuns;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code explain} says when the windows would have their turn. */
class ExplainedWindowsTest {
  private static final String NEVER =
      "possibly sum(p.x for p in procs) * sum(p.y for p in procs) % 10007 * 2 == 10001";

  private static List<String> plan(int processes, int events, String query) {
    return new Checker(GossipRuns.of(processes, events).trace())
        .explain(Question.adHoc(query), SafePoint.ON_INTERRUPT)
        .plan();
  }

  @ParameterizedTest
  @CsvSource({"24, before that search", "6, if that search leaves it open"})
  void theyGoFirstOnlyOnManyProcesses(int processes, String when) {
    assertThat(plan(processes, 10_000, NEVER))
        .anyMatch(line -> line.startsWith("windows: " + when))
        .last()
        .asString()
        .matches("they get up to [1-9][0-9,]+ steps .*");
  }

  @Test
  void aPeakHasThemToo() {
    assertThat(plan(24, 10_000, "highest " + LAGGING))
        .anyMatch(line -> line.startsWith("windows: before that search"));
  }

  @Test
  void aShortRunAndADecidedQuestionHaveNone() {
    assertThat(plan(24, 2_000, NEVER))
        .anyMatch(line -> line.startsWith("search: "))
        .noneMatch(line -> line.contains("windows"));
    assertThat(plan(24, 10_000, "possibly sum(p.x for p in procs) > 30000"))
        .noneMatch(line -> line.contains("windows"));
  }
}
