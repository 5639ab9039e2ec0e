package io.cutcheck.check;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a question costs before its budget is bounded by the run, and can be stopped. */
class FreeWorkTest {
  /** Even is never odd, but only trying all pairs shows that. */
  private static final String HARD_RULE =
      "count(true for m in sends(e) for n in receives(e)"
          + " if (m.txn * m.txn + n.txn * %d) %% 1000 * 2 == (e.x * n.txn) %% 999 * 2 + 1)";

  @Test
  void theValuesThatDistinctCountsAreListedWithinAnAllowance() throws Exception {
    Trace trace = pingPong(20_000);
    assertThat(new Checker(trace).check(distincts(10), CheckOptions.DEFAULT).status())
        .isEqualTo(Status.NEVER_HELD);
    assertThat(new Checker(trace).check(distincts(100), CheckOptions.DEFAULT).status())
        .isEqualTo(Status.INCOMPLETE);
  }

  @Test
  void thatAllowanceGrowsWithTheColumnAndNotWithTheEvents() throws Exception {
    String sends =
        IntStream.range(0, 300_000)
            .mapToObj(
                n ->
                    (n % 1000 == 0 ? "]}\n{\"send\":[" : ",")
                        + "{\"id\":\"m%d\",\"to\":\"a\",\"data\":{\"txn\":%1$d}}".formatted(n))
            .collect(joining("", "{\"send\":[", "]}"));
    var checker = new Checker(Traces.read(RunSource.ofLogs("run", Map.of("a.jsonl", sends))));
    String both =
        "possibly false and distinct(m.txn for m in sent) + distinct(m.txn%s for m in sent) > 3";
    assertThat(
            checker.check(Question.adHoc(both.formatted(" % 16")), CheckOptions.DEFAULT).status())
        .isEqualTo(Status.NEVER_HELD);
  }

  @Test
  void listingThemCanBeStopped() throws Exception {
    var checker = new Checker(pingPong(20_000));
    assertThatThrownBy(
            () ->
                checker.on(
                    distincts(1),
                    () -> {
                      throw new CancellationException();
                    }))
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void derivedVariablesPayForTheValuesThatTheyKeep() throws Exception {
    var checker = new Checker(pingPong(20_000));
    assertThat(checker.check(reading(20, "e.x * %d"), CheckOptions.DEFAULT).status())
        .isEqualTo(Status.NEVER_HELD);
    assertThat(checker.check(reading(120, "e.x * %d"), CheckOptions.DEFAULT).status())
        .isEqualTo(Status.INCOMPLETE);
  }

  /** Safe points come at even distances of counted work, so their number measures it. */
  @Test
  @Tag("long")
  void theWarningsOfAllRulesShareOneAllowance() throws Exception {
    Trace trace = pingPong(6_000);
    assertThat(safePointsOf(10, trace)).isLessThan(6 * safePointsOf(1, trace));
  }

  private static long safePointsOf(int rules, Trace trace) throws SuiteError {
    Question question = reading(rules, HARD_RULE);
    var reached = new AtomicLong();
    assertThat(
            new Checker(trace)
                .check(question, CheckOptions.DEFAULT.withSafePoint(reached::incrementAndGet))
                .status())
        .isEqualTo(Status.NEVER_HELD);
    return reached.get();
  }

  private static Question reading(int rules, String rule) throws SuiteError {
    String derived =
        IntStream.range(0, rules)
            .mapToObj(
                n -> "[derive.d%d]\ninit = 0\nstep = '%s'\n".formatted(n, rule.formatted(n + 2)))
            .collect(joining());
    String sum =
        IntStream.range(0, rules).mapToObj("proc(\"a\").d%d"::formatted).collect(joining(" + "));
    return Suite.parse(derived + "[q]\nbudget = 0\nquery = 'possibly false and " + sum + " > 3'")
        .questions()
        .getFirst();
  }

  private static Question distincts(int terms) {
    return Question.adHoc(
            IntStream.rangeClosed(1, terms)
                .mapToObj("distinct(p.x + %d for p in procs)"::formatted)
                .collect(joining(" + ", "possibly false and ", " > 3")))
        .withBudget(0);
  }

  private static Trace pingPong(int events) throws IOException, RejectedRun {
    StringBuilder[] logs = {new StringBuilder(), new StringBuilder()};
    for (int n = 0; n < events; n++) {
      logs[n % 2].append(
          """
          {"set":{"x":%d},"recv":[%s],"send":[{"id":"m%1$d","to":"%s","data":{"txn":%1$d}}]}
          """
              .formatted(n, n == 0 ? "" : "\"m" + (n - 1) + "\"", n % 2 == 0 ? "b" : "a"));
    }
    return Traces.read(
        RunSource.ofLogs(
            "run", Map.of("a.jsonl", logs[0].toString(), "b.jsonl", logs[1].toString())));
  }
}
