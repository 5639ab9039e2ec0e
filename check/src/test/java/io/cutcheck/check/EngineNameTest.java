package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import java.util.Map;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/**
 * Nodes take two verdicts of one engine that differ for corruption, and resume its checkpoints. So
 * the name must change whenever the verdicts on this fixed corpus do.
 */
class EngineNameTest {
  /** Add a line for a new name. Change one only if the corpus itself has changed. */
  private static final Map<String, Long> CHECKSUMS = Map.of("2.1", 3519590737L);

  private static final int RUNS = 150;
  private static final int QUESTIONS_A_RUN = 8;

  private final CRC32C checksum = new CRC32C();

  @Test
  void theVerdictsAreThoseOfTheEngineWithThisName() {
    for (long seed = 0; seed < RUNS; seed++) {
      var flat = new RandomQueries(seed);
      add(RandomRuns.small(seed).trace(), () -> Question.adHoc(flat.next()));
      add(RandomRuns.tiny(seed).trace(), () -> Question.adHoc(flat.peak()));
      var deep = new RandomHistoryQueries(seed);
      add(
          RandomRuns.withHistory(seed).trace(),
          () -> Question.adHoc(deep.next()).withSkew(deep.skew()));
    }
    assertThat(checksum.getValue())
        .as("verdicts have changed, which needs a new Report.ENGINE")
        .isEqualTo(CHECKSUMS.get(Report.ENGINE));
  }

  private void add(Trace trace, Supplier<Question> questions) {
    var checker = new Checker(trace);
    for (int asked = 0; asked < QUESTIONS_A_RUN; asked++) {
      checksum.update(
          checker.check(questions.get(), CheckOptions.DEFAULT).withoutStats().toBytes());
    }
  }
}
