package io.cutcheck.check;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.testkit.RandomGraphQueries;
import io.cutcheck.testkit.RandomGraphRuns;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/**
 * Nodes take two verdicts of one engine that differ for corruption, and resume its checkpoints. So
 * the name must change whenever the verdicts on this fixed corpus do.
 */
class EngineNameTest {
  /** Add a line for a new name. Change one only if the corpus itself has changed. */
  private static final Map<String, Long> CHECKSUMS =
      Map.of(
          "2.1",
          3519590737L,
          "3.0",
          1257590832L,
          "3.1",
          1257590832L,
          "4.0",
          3100188243L,
          "4.1",
          1236173330L);

  private static final Map<String, Long> CHECKSUMS_OF_SEARCHES =
      Map.of(
          "2.1",
          2055267270L,
          "3.0",
          2055267270L,
          "3.1",
          2055267270L,
          "4.0",
          2055267270L,
          "4.1",
          2055267270L);

  private static final Map<String, Long> CHECKSUMS_OF_GRAPHS =
      Map.of("3.0", 981441500L, "3.1", 981441500L, "4.0", 1313548643L, "4.1", 1313548643L);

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

  @Test
  void soAreThoseOfTheFormsWithGenerators() {
    for (long seed = 0; seed < RUNS / 3; seed++) {
      add(RandomGraphRuns.small(seed).trace(), new RandomGraphQueries(seed)::next);
    }
    assertThat(checksum.getValue())
        .as("verdicts have changed, which needs a new Report.ENGINE")
        .isEqualTo(CHECKSUMS_OF_GRAPHS.get(Report.ENGINE));
  }

  /** The small runs above never spend a budget. */
  @Test
  void budgetsRunOutWhereTheyDidForTheEngineWithThisName() throws Exception {
    Map<String, String> logs = new HashMap<>();
    for (int process = 0; process < 8; process++) {
      logs.put(
          "n" + process + ".jsonl",
          IntStream.rangeClosed(1, 30)
              .mapToObj("{\"set\":{\"x\":%d}}\n"::formatted)
              .collect(joining()));
    }
    var checker = new Checker(Traces.read(RunSource.ofLogs("run", logs)));
    for (String query :
        List.of(
            "possibly sum(p.x * p.x for p in procs) * sum(p.x for p in procs) == 1000003",
            "definitely (sum(p.x for p in procs) + 1) // 2 % 5000 == 100")) {
      for (long budget = 100_000; budget < 400_000; budget += budget / 25) {
        Question question = Question.adHoc(query).withBudget(budget);
        checksum.update(checker.check(question, CheckOptions.DEFAULT).withoutStats().toBytes());
      }
    }
    assertThat(checksum.getValue())
        .as("verdicts have changed, which needs a new Report.ENGINE")
        .isEqualTo(CHECKSUMS_OF_SEARCHES.get(Report.ENGINE));
  }

  /** So nodes with and without that flag can share a name. */
  @Test
  void certifyingChangesNothingThatNodesCompare() {
    for (long seed = 0; seed < RUNS; seed++) {
      var checker = new Checker(RandomRuns.tiny(seed).trace());
      var queries = new RandomQueries(seed);
      for (String query : List.of(queries.next(), queries.peak())) {
        Question question = Question.adHoc(query);
        assertThat(checker.check(question, CheckOptions.DEFAULT.withCertify(false)).outcome())
            .isEqualTo(checker.check(question, CheckOptions.DEFAULT).outcome());
      }
    }
  }

  private void add(Trace trace, Supplier<Question> questions) {
    var checker = new Checker(trace);
    for (int asked = 0; asked < QUESTIONS_A_RUN; asked++) {
      checksum.update(
          checker.check(questions.get(), CheckOptions.DEFAULT).withoutStats().toBytes());
    }
  }
}
