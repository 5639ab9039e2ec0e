package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.RuleEntry;
import io.cutcheck.detect.rules.RuleTable;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.QueryClass;
import io.cutcheck.testkit.QuietQueries;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** No rule may exist without its check: each must decide something that is confirmed in full. */
class RuleCoverageTest {
  private static final int RUNS = Integer.getInteger("runs", 60);
  private static final int THRESHOLDS = 10;

  private final Map<String, Integer> confirmed = new ConcurrentSkipListMap<>();

  @Test
  void everyRuleDecidesSomethingAndEveryVerdictIsConfirmedInFull() {
    Seeds.inParallel(LongStream.range(0, RUNS), seed -> compareWithBruteForce((int) seed));

    Seeds.inParallel(LongStream.range(0, RUNS), seed -> compareOnLongRun((int) seed));
    System.out.println("verdicts confirmed in full, by rule: " + confirmed);
    assertThat(confirmed.keySet())
        .containsAll(
            RuleTable.RULES.stream().filter(RuleEntry::isMethod).map(RuleEntry::name).toList());
  }

  private void compareWithBruteForce(int seed) {
    RandomRun run = seed % 4 == 0 ? RandomRuns.of(seed, 5, 22) : RandomRuns.small(seed);
    Trace trace = run.trace();
    BruteForce truth = new BruteForce(trace);
    Checker checker = new Checker(trace);
    RandomQueries random = new RandomQueries(seed);
    List<String> queries = new ArrayList<>(QuietQueries.all());
    Arrays.stream(QueryClass.values()).map(random::next).forEach(queries::add);
    IntStream.range(0, THRESHOLDS).mapToObj(ThresholdQueries::at).forEach(queries::addAll);
    for (String query : queries) {
      assertThat(check(checker, query))
          .as("%s on %s", query, run)
          .isEqualTo(truth.status(Queries.parse(query)));
    }
  }

  /** Some rules are only for long runs. Events that do nothing make one, and change no verdict. */
  private void compareOnLongRun(int seed) {
    RandomRun run = RandomRuns.tiny(seed);
    BruteForce truth = new BruteForce(withIdleProcess(run, 0));
    Checker checker = new Checker(withIdleProcess(run, EngineLimits.LEAST_EVENTS_FOR_BOXES));
    RandomQueries random = new RandomQueries(seed);
    for (QueryClass kind : QueryClass.values()) {
      String query = "possibly " + random.predicate(kind);
      assertThat(check(checker, query))
          .as("%s on %s", query, run)
          .isEqualTo(truth.status(Queries.parse(query)));
    }
  }

  private static Trace withIdleProcess(RandomRun run, int events) {
    Map<String, String> logs = new TreeMap<>(run.logs());
    logs.replaceAll((_, log) -> log.replaceAll("\\{\"end\":\\d+}", ""));
    logs.put("idle.jsonl", "{}\n".repeat(events));
    return new RandomRun(run.recipe(), logs).trace();
  }

  private Status check(Checker checker, String query) {
    Verdict verdict = checker.check(Question.adHoc(query), CheckOptions.DEFAULT);
    assertThat(Certification.in(verdict)).as(query).contains("confirmed in full");
    for (String rule : verdict.outcome().method().split("\\+")) {
      confirmed.merge(rule, 1, Integer::sum);
    }
    return verdict.status();
  }
}
