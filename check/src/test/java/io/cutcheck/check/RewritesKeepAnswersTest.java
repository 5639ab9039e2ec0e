package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A join's shortcuts and a loop's moved conditions change neither the answer nor the error. */
class RewritesKeepAnswersTest {
  private static final String PAIRS =
      """
      for a in events if label(a) == "begin"
      for x in events if label(x) == "end" and x.txn == a.txn
      for b in events if label(b) == "begin"
      for y in events if label(y) == "end" and y.txn == b.txn\
      """;
  private static final List<String> QUERIES =
      List.of(
          "any(a.txn != b.txn and a.key == b.key and not before(x, b) and not before(y, a) "
              + PAIRS
              + ")",
          "any(a.txn < b.txn and a.key == b.key and not before(x, b) " + PAIRS + ")",
          "any(a.txn < b.txn and a.key == b.key and not before(b, x) and not before(x, b) "
              + PAIRS
              + ")",
          "any(p.key == q.key and p.txn > 0 and e.txn == q.txn and label(e) == \"end\" and not"
              + " before(p, e) and not before(e, p) for p, q in pairs(procs) for e in events)");

  @Test
  void joinsOfTwoPairsUnderNotBeforeAgreeWithBruteForce() {
    Set<Status> seen = ConcurrentHashMap.newKeySet();
    Seeds.inParallel(
        LongStream.range(0, 12),
        seed -> {
          Trace trace = turns(new SplittableRandom(seed));
          for (String predicate : QUERIES) {
            for (String skew : List.of("inf", "15")) {
              Question question =
                  Question.adHoc("possibly " + predicate).withSkew(ClockSkew.parse(skew));
              Status status = new Checker(trace).check(question, CheckOptions.DEFAULT).status();
              assertThat(status)
                  .as("%s within %s", predicate, skew)
                  .isEqualTo(new BruteForce(trace, question).status(question.query()));
              seen.add(status);
            }
          }
        });
    assertThat(seen).containsExactlyInAnyOrder(Status.HELD, Status.NEVER_HELD);
  }

  /** At the first event {@code big} is the greatest integer, and only one message is received. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          any(e.big + 5 < 100 for m in sends(e))                                       | HELD
          count(true for m in sends(e) if e.big + 5 < 100) > 0                         | HELD
          count(true for m in sends(e) if e.big * 3 > 5 and m.n == 1) > 0              | HELD
          any(true for m in receives(e) if m.n == 2 and e.big + 5 < 100)               | NEVER_HELD
          any(e.big + m.n < 100 for m in receives(e) for n in sends(e))                | NEVER_HELD
          any(true for m in receives(e) for n in sends(e) if e.big + m.n < 100)        | NEVER_HELD
          any(e.big + 5 < 100 for m in receives(e))                                    | INVALID
          count(true for m in receives(e) if m.n == 1 and e.big + 5 < 100) > 0         | INVALID
          """)
  void aDerivedVariableOverflowsOnlyWhereItsRuleAsWrittenDoes(String rule, Status expected)
      throws Exception {
    Trace trace =
        traceOf(
            Map.of(
                "a.jsonl",
                """
                {"recv":["in"],"set":{"big":9223372036854775807}}
                {"set":{"big":7},"send":[{"id":"out","to":"b","data":{"n":1}}]}
                """,
                "b.jsonl",
                "{\"send\":[{\"id\":\"in\",\"to\":\"a\",\"data\":{\"n\":1}}]}"));
    String suite =
        "[derive.late]\ninit = false\nstep = '%s'\n[q]\nquery = 'possibly proc(\"a\").late'";
    Question question = Suite.parse(suite.formatted(rule)).questions().getFirst();
    assertThat(new Checker(trace).check(question, CheckOptions.DEFAULT).status())
        .isEqualTo(expected);
  }

  /** Processes pass a token, and each runs a transaction with it. One may not wait for it. */
  private static Trace turns(SplittableRandom random) {
    Map<String, String> logs = new HashMap<>();
    int turns = 20;
    int early = random.nextBoolean() ? 0 : random.nextInt(turns);
    int keys = 2 + random.nextInt(3);
    for (int turn = 0; turn < turns; turn++) {
      String lines =
          """
          {"ts":%d,"label":"begin","set":{"txn":%d,"key":%d},"recv":[%s]}
          {"ts":%d,"label":"end","send":[{"id":"m%2$d","to":"n%d"}]}
          """
              .formatted(
                  10 * turn,
                  turn + 1,
                  turn % keys,
                  turn == 0 || turn == early ? "" : "\"m" + turn + "\"",
                  10 * turn + 5,
                  (turn + 1) % 4);
      logs.merge("n" + turn % 4 + ".jsonl", lines, String::concat);
    }
    return traceOf(logs);
  }

  private static Trace traceOf(Map<String, String> logs) {
    try {
      return Traces.read(RunSource.ofLogs("run", logs));
    } catch (IOException | RejectedRun e) {
      throw new AssertionError(e);
    }
  }
}
