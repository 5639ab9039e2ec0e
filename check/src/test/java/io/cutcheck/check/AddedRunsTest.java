package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.trace.Trace;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AddedRunsTest {
  private static final Trace RUN =
      new RandomRun("many ticks", Map.of("a.jsonl", "{\"label\":\"tick\"}\n".repeat(20_000)))
          .trace();

  @ParameterizedTest
  @CsvSource({"prev(e).n + 1, HELD", "prev(e).n - 1, NEVER_HELD", "prev(e).n * 2, INVALID"})
  void aSecondThreadChangesNoVerdict(String step, Status status) throws SuiteError {
    String suite =
        "[derive.n]\ninit = 1\nstep = '%s'\n[q]\nquery = 'possibly any(p.n > 9999 for p in procs)'";
    Question question = Suite.parse(suite.formatted(step)).questions().getFirst();

    Verdict alone = new Checker(RUN).check(question, CheckOptions.DEFAULT);
    Verdict beside =
        new Checker(RUN).check(question, CheckOptions.DEFAULT.withWorkers(Workers.threads(2)));

    assertThat(beside.status()).isEqualTo(status);
    assertThat(beside.withoutStats().toJson()).isEqualTo(alone.withoutStats().toJson());
  }
}
