package io.cutcheck.check;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Wide, deep and long questions, with a budget of 0. Each takes seconds. Work that no meter counts
 * can only be noticed by the clock, so each is large enough that such work would take an hour, or
 * all the heap.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnmeteredWorkTest {
  private static final Map<String, String> FIVE_EVENTS =
      Map.of(
          "a.jsonl",
          "{\"init\":{\"x\":0}}\n" + lines(3, "{\"set\":{\"x\":%d}}"::formatted),
          "b.jsonl",
          "{\"init\":{\"x\":0}}\n{\"set\":{\"x\":3}}\n{\"set\":{\"x\":5}}");

  @Test
  void manyExtremesInOneAggregate() throws Exception {
    String sum = String.join(" + ", Collections.nCopies(23, "max(q.x for q in procs)"));
    assertThat(status(FIVE_EVENTS, "possibly max(" + sum + " for p in procs) > 1000"))
        .isEqualTo(Status.NEVER_HELD);
  }

  @Test
  void aWitnessOfAggregatesThatAreNestedInTheirFilters() throws Exception {
    String condition = "p.x > 0";
    for (int depth = 0; depth < 15; depth++) {
      condition =
          "all(p.x > 0 and p.x < 9 and p.x != 7 and p.x != 8 for p in procs if " + condition + ")";
    }
    assertThat(status(FIVE_EVENTS, "possibly " + condition)).isEqualTo(Status.HELD);
  }

  @Test
  void aCountOverEachEventsHistory() throws Exception {
    String log = "{\"init\":{\"up\":true}}\n" + lines(1_000_000, _ -> "{}");
    String query = "possibly sum(count(s.up for s in history(e)) for e in events) < 0";
    assertThat(status(Map.of("a.jsonl", log), query)).isIn(Status.NEVER_HELD, Status.INCOMPLETE);
  }

  @Test
  void theReasonWhenOneEventEmptiesALargeMap() throws Exception {
    String log =
        lines(
                300_000,
                key -> "{\"set\":{\"acct\":{\"%d\":1},\"opened\":%d}}".formatted(key, key + 1))
            + "{\"label\":\"crash\",\"set\":{\"acct\":null}}";
    String query =
        "possibly sum(p.acct[k] for p in procs for k in p.acct) != sum(p.opened for p in procs)";
    assertThat(verdict(Map.of("ledger.jsonl", log), query, CheckOptions.DEFAULT).toJson())
        .contains("\"reason\"", "crash");
  }

  @Test
  void theConfirmationOfAWideDisjunction() throws Exception {
    Map<String, String> ring = new HashMap<>();
    for (int i = 0; i < 128; i++) {
      String receive = i == 0 ? "" : "\"recv\":[\"m%d\"],".formatted(i - 1);
      String send = "\"send\":[{\"id\":\"m%d\",\"to\":\"n%03d\"}],".formatted(i, (i + 1) % 128);
      ring.put(
          "n%03d.jsonl".formatted(i),
          """
          {"init":{"x":0,"token":false}}
          {%s"set":{"x":2,"token":true}}
          {"set":{"x":1}}
          {%s"set":{"x":0,"token":false}}
          """
              .formatted(receive, send));
    }
    String query =
        "possibly any(p.token and all(q.x + r.x >= 4 for q, r in pairs(procs)) for p in procs)";
    assertThat(status(ring, query)).isEqualTo(Status.NEVER_HELD);
  }

  /** Safe points are passed in step with the meter, so their number measures the work. */
  @Test
  @Tag("long")
  void aPeakSharesItsFreeStepsAmongItsQuestions() throws Exception {
    String init = "{\"init\":{\"up\":true,\"x\":0}}\n";
    Map<String, String> logs =
        Map.of(
            "a.jsonl",
            init
                + lines(4_000, key -> "{\"set\":{\"bal\":{\"%d\":%d}}}".formatted(key, 1 + key % 7))
                + lines(4_000, at -> "{\"set\":{\"up\":%b}}".formatted(at % 2 == 1)),
            "b.jsonl",
            init
                + lines(
                    3_000, at -> "{\"set\":{\"x\":%d}}".formatted((long) Math.pow(2, at / 50.0)))
                + "{\"set\":{\"x\":0}}");
    var safePoints = new AtomicLong();
    verdict(
        logs,
        "highest proc(\"b\").x + sum(p.bal[k] for p in procs for k in p.bal if p.up)",
        CheckOptions.DEFAULT.withSafePoint(safePoints::incrementAndGet));
    assertThat(safePoints.get() << 16).isLessThan(5_000_000_000L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "possibly ended and not any(ts(proc(\"a\")) * 10 > 5 for m in sent)",
        "possibly ended and all(ts(p) * 10 > 5 for p in procs for m in received)",
        "definitely ended and all(ts(proc(\"a\")) * 10 > 5 for p, q in pairs(procs))"
      })
  void aTermThatNoMemberReachesDoesNotOverflow(String query) throws Exception {
    assertThat(status(Map.of("a.jsonl", "{\"ts\":1799020800123456789}"), query))
        .isEqualTo(Status.HELD);
  }

  private static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(joining("\n", "", "\n"));
  }

  private static Status status(Map<String, String> logs, String query) throws Exception {
    return verdict(logs, query, CheckOptions.DEFAULT).status();
  }

  private static Verdict verdict(Map<String, String> logs, String query, CheckOptions options)
      throws Exception {
    Trace trace = Traces.read(RunSource.ofLogs("run", logs));
    return new Checker(trace).check(Question.adHoc(query).withBudget(0), options);
  }
}
