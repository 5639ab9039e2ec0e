package io.cutcheck.check;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Wide, deep and long questions end as a verdict or as incomplete, and can be stopped all the
 * while. A safe point is where that happens, so this looks at the longest way between two. It is
 * taken in the thread's own time on a core, to which a busy machine adds nothing.
 */
@Tag("long")
@Execution(ExecutionMode.SAME_THREAD)
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SafePointsTest {
  /** Fifty times the longest that was seen. */
  private static final Duration LONGEST_GAP = Duration.ofSeconds(20);

  private static final class Gaps implements SafePoint {
    private long last = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    private long longest;

    @Override
    public void reach() {
      long now = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      longest = Math.max(longest, now - last);
      last = now;
    }
  }

  static Stream<String> questions() {
    String a = "proc(\"n0\").x";
    String b = "proc(\"n1\").y";
    String c = "proc(\"n2\").x";
    String pairs = " for p, q in pairs(procs)";
    return Stream.of(
            "any(" + many(200, " and ", "p.x + # != q.y") + " and p.x * q.x == 1009" + pairs + ")",
            "any(" + many(60, " or ", "p.x * # % 1009 == q.y + 1003") + pairs + ")",
            "any(p.up and all(q.x + r.x >= 1900 for q, r in pairs(procs)) for p in procs)",
            many(200, " + ", "count(m.a > # for m in sent)") + " == 77",
            many(200, " or ", "any(m.a == p.x + # for p in procs for m in inflight)"),
            many(20, " + ", "sum(p.m[k] * q.m[k] + #" + pairs + " for k in p.m)") + " == 77",
            many(200, " + ", "max(s.x + # for p in procs for s in history(p))") + " == 77",
            "max(" + many(40, " + ", "max(q.x + # for q in procs)") + " for p in procs) < 0",
            "sum(max(p.m[k] - q.m[j] for j in q.m if j < k)" + pairs + " for k in p.m) == 77",
            "any(p.x == 999 " + many(30, " ", "for p# in procs if p#.x > #") + " for p in procs)",
            nested(40, "all(p#.x > # or @ for p# in procs)", "false"),
            nested(30, "count(p#.x > # and @ for p# in procs) > 1", "true"),
            nested(20, "all(p#.x > 0 and p#.x != 7 and p#.y != 8 for p# in procs if @)", "true"),
            nested(60, "abs(@ - " + b + " - " + c + ")", a) + " == 77777",
            nested(60, "max(min(@, " + b + " + #), " + c + " - #)", a) + " * 2 == 771",
            nested(60, "(@ if " + b + " > # else " + c + " + #)", a) + " * 2 == 771",
            nested(50, "(@ * " + b + " + " + c + ") % 1009", a) + " == 1008",
            "any(" + nested(40, "p.m[@]", "q.x") + " == 51 - q.y % 2" + pairs + ")",
            "any(" + nested(100, "prev(@)", "p") + ".x == p.y + 999 for p in procs)",
            "any(p.x + q.y in [" + many(4_000, ", ", "2#1") + "]" + pairs + ")",
            "any(p.s in [" + many(4_000, ", ", "\"w#\"") + "] for p in procs)",
            many(1_600, " or ", a + " + " + b + " == 3#7"))
        .flatMap(predicate -> Stream.of("possibly " + predicate, "definitely " + predicate));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("questions")
  void onASmallRun(String query) throws Exception {
    assertEnds(ring(12, 6), query);
  }

  @Test
  void manyAggregatesOverManyMessagesDoNotFillTheHeap() throws Exception {
    String total = many(1_500, " + ", "count(m.a == # + 0 for m in sent)");
    var question = Question.adHoc("possibly " + total + " == 77").withBudget(0);
    assertThat(new Checker(ring(4, 30_000)).check(question, CheckOptions.DEFAULT).status())
        .isEqualTo(Status.INCOMPLETE);
  }

  /**
   * Evaluating this for each message takes billions of steps, which a budget of 0 does not pay for.
   */
  @Test
  void aLongExpressionCostsStepsForEachMember() throws Exception {
    String body = "max(m.a, " + many(40_000, ",", "#") + ") > 0";
    var question = Question.adHoc("possibly ended and count(" + body + " for m in sent) > 50");
    assertThat(
            new Checker(ring(2, 20_000))
                .check(question.withBudget(0), CheckOptions.DEFAULT)
                .status())
        .isEqualTo(Status.INCOMPLETE);
  }

  @Test
  void writingOutALongExpressionCostsStepsForEachMember() throws Exception {
    String body = "m.a > max(n.a, " + many(20_000, ",", "#") + ") + 999999";
    assertEnds(ring(4, 30_000), "possibly any(" + body + " for m in sent for n in sent)");
  }

  @Test
  void aSearchOfSchedulesEndsBeforeItFillsTheHeap() throws Exception {
    Map<String, String> logs = new HashMap<>();
    for (int process = 0; process < 128; process++) {
      logs.put("n" + process + ".jsonl", many(600, "\n", "{\"set\":{\"x\":#}}"));
    }
    var question =
        Question.adHoc("definitely (sum(p.x for p in procs) + 1) // 2 % 5000 == 200")
            .withBudget(20_000_000_000L);
    Verdict verdict =
        new Checker(Traces.read(RunSource.ofLogs("run", logs)))
            .check(question, CheckOptions.DEFAULT);
    assertThat(verdict.outcome())
        .isInstanceOfSatisfying(
            Outcome.Incomplete.class, it -> assertThat(it.suggestedBudget()).isZero());
  }

  private static void assertEnds(Trace trace, String query) {
    var gaps = new Gaps();
    Verdict verdict =
        new Checker(trace)
            .check(Question.adHoc(query).withBudget(0), CheckOptions.DEFAULT.withSafePoint(gaps));
    gaps.reach();
    assertThat(verdict.status()).isNotIn(Status.INVALID, Status.FAILED);
    assertThat(Duration.ofNanos(gaps.longest)).isLessThan(LONGEST_GAP);
  }

  /** In each round, every process sends to the next, and then receives. */
  private static Trace ring(int processes, int rounds) throws Exception {
    var random = new Random(5);
    String round =
        """
        {"set":{"x":%d,"up":%b,"m":{"%d":%d}},"send":[{"id":"%s","to":"n%d","data":{"a":%d}}]}
        {"recv":["%s"],"set":{"y":%d,"s":"v%d"}}
        """;
    Map<String, String> logs = new HashMap<>();
    for (int process = 0; process < processes; process++) {
      var log = new StringBuilder("{\"init\":{\"x\":0,\"y\":0,\"up\":true,\"s\":\"\"}}\n");
      for (int at = 0; at < rounds; at++) {
        log.append(
            round.formatted(
                random.nextInt(1_000),
                random.nextBoolean(),
                random.nextInt(2 * rounds),
                random.nextInt(50),
                process + "-" + at,
                (process + 1) % processes,
                random.nextInt(1_000_000),
                (process + processes - 1) % processes + "-" + at,
                random.nextInt(1_000),
                random.nextInt(9)));
      }
      logs.put("n" + process + ".jsonl", log.toString());
    }
    return Traces.read(RunSource.ofLogs("run", logs));
  }

  /** Copies of the text, each with its number for "#". */
  private static String many(int count, String separator, String text) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(at -> text.replace("#", "" + at))
        .collect(joining(separator));
  }

  /** The same, each with the next in place of "@". */
  private static String nested(int depth, String text, String innermost) {
    return depth == 0
        ? innermost
        : text.replace("#", "" + depth).replace("@", nested(depth - 1, text, innermost));
  }
}
