package io.cutcheck.check;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Methods that give up early, or pass over cases, still reach their verdicts. */
class WorkInVainTest {
  private final Map<String, StringBuilder> logs = new TreeMap<>();

  /** Each key's tokens wander among the users, so bounds on a few of those never settle its sum. */
  @Test
  void aJoinThatSplitsByManyProcessesSoonLeavesItToTheSums() throws Exception {
    var random = new Random(3);
    int[][] has = new int[200][16];
    for (int[] ofKey : has) {
      Arrays.fill(ofKey, 1);
    }
    String all = IntStream.range(0, has.length).mapToObj("'%d':1"::formatted).collect(joining(","));
    IntStream.range(0, 16).forEach(user -> add("u" + user, "'init':{'has':{%s}}", all));
    for (int move = 0; move < 600_000; move++) {
      int key = random.nextInt(has.length);
      int from = random.nextInt(16);
      int to = random.nextInt(16);
      if (has[key][from] > 0) {
        String set = "'set':{'has':{'%d':%d}},";
        add("u" + from, set + "'send':[{'id':'m%d','to':'u%d'}]", key, --has[key][from], move, to);
        add("u" + to, set + "'recv':['m%d']", key, ++has[key][to], move);
      }
    }

    Verdict verdict =
        check(
            Question.adHoc(
                "possibly any(sum(u.has[k] for u in procs) > 16 for k in keys(\"has\"))"),
            CheckOptions.DEFAULT.withCertify(false));

    assertThat(verdict.status()).isEqualTo(Status.NEVER_HELD);
    assertThat(verdict.stats().get("steps")).isLessThan(39_000_000);
  }

  /**
   * Only the clocks put each block's stores before its removals. The stores come late in their logs
   * and the removals early, so the order without clocks has them the other way round.
   */
  @Test
  void bottlenecksThatOnlyTheClocksMakeAreFoundByTheJoins() throws Exception {
    for (int block = 0; block < 40; block++) {
      add("slow", "'ts':%d", 10 * block);
      add("slow", "'ts':%d", 10 * block);
      add("slow", "'ts':%d,'set':{'has':{'%d':1}}", 10 * block + 1, block);
      add("slow", "'ts':%d,'set':{'has':{'%d':null}}", 10 * block + 6, block);
      add("fast", "'ts':%d,'set':{'has':{'%d':1}}", 10 * block + 2, block);
      add("fast", "'ts':%d,'set':{'has':{'%d':null}}", 10 * block + 5, block);
    }
    Question question =
        Question.adHoc("for k in keys(\"has\"): definitely count(k in p.has for p in procs) >= 2");

    Verdict verdict = check(question.withSkew(ClockSkew.parse("2")), CheckOptions.DEFAULT);

    assertThat(verdict.status()).isEqualTo(Status.HELD);
    assertThat(verdict.outcome().method()).isEqualTo("each+join");
    assertThat(Certification.in(verdict)).contains("confirmed in full");
    assertThat(check(question.withSkew(ClockSkew.parse("4")), CheckOptions.DEFAULT).status())
        .isEqualTo(Status.AVOIDABLE);
  }

  private void add(String process, String format, Object... values) {
    logs.computeIfAbsent(process + ".jsonl", _ -> new StringBuilder())
        .append(("{" + format.formatted(values) + "}\n").replace('\'', '"'));
  }

  private Verdict check(Question question, CheckOptions options) throws Exception {
    Map<String, String> texts = new TreeMap<>();
    logs.forEach((name, text) -> texts.put(name, text.toString()));
    Trace trace = Traces.read(RunSource.ofLogs("run", texts));
    return new Checker(trace).check(question, options);
  }
}
