package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Methods that give up early, or pass over cases, still leave every verdict confirmed. */
class WorkInVainTest {
  private final Map<String, StringBuilder> logs = new TreeMap<>();

  /** The pool's count of what it has lent is exact, so no bound on a few borrowers settles it. */
  @Test
  void aJoinThatSplitsByManyProcessesSoonLeavesItToTheSums() throws Exception {
    var random = new Random(3);
    int[] lent = new int[2];
    for (int round = 0; round < 1_500; round++) {
      int key = random.nextInt(lent.length);
      for (int user = 0; user < 16; user++) {
        String id = round + "-" + user;
        add(
            "pool",
            "'set':{'lent':{'%d':%d}},'send':[{'id':'a%s','to':'u%d'}]",
            key,
            ++lent[key],
            id,
            user);
        add("u" + user, "'recv':['a%s'],'set':{'has':{'%d':1}}", id, key);
        add("u" + user, "'set':{'has':{'%d':0}},'send':[{'id':'b%s','to':'pool'}]", key, id);
      }
      for (int user = 0; user < 16; user++) {
        add("pool", "'recv':['b%d-%d'],'set':{'lent':{'%d':%d}}", round, user, key, --lent[key]);
      }
    }
    Verdict verdict =
        check(
            Question.adHoc(
                "possibly any(sum(u.has[k] for u in procs(\"u*\")) > proc(\"pool\").lent[k] for k"
                    + " in keys(\"lent\"))"));

    assertThat(verdict.status()).isEqualTo(Status.NEVER_HELD);
    assertThat(verdict.outcome().method()).doesNotContain("join");
    assertThat(Certification.in(verdict)).contains("confirmed in full");
  }

  /**
   * Only the clocks put each block's stores before its removals. The stores come late in their logs
   * and the removals early, so the order without clocks has them the other way round. The bindings
   * are too many for steps of their own, so both joins must find each bottleneck.
   */
  @ParameterizedTest
  @ValueSource(ints = {40, 4_200})
  void bottlenecksThatOnlyTheClocksMakeAreFoundByTheJoins(int blocks) throws Exception {
    for (int block = 0; block < blocks; block++) {
      add("slow", "'ts':%d", 10 * block);
      add("slow", "'ts':%d", 10 * block);
      add("slow", "'ts':%d,'set':{'has':{'%d':1}}", 10 * block + 1, block);
      add("slow", "'ts':%d,'set':{'has':{'%d':null}}", 10 * block + 6, block);
      add("fast", "'ts':%d,'set':{'has':{'%d':1}}", 10 * block + 2, block);
      add("fast", "'ts':%d,'set':{'has':{'%d':null}}", 10 * block + 5, block);
    }
    Question question =
        Question.adHoc("for k in keys(\"has\"): definitely count(k in p.has for p in procs) >= 2");

    Verdict verdict = check(question.withSkew(ClockSkew.parse("2")));

    assertThat(verdict.status()).isEqualTo(Status.HELD);
    assertThat(verdict.outcome().method()).isEqualTo("each+join");
    assertThat(Certification.in(verdict)).contains("confirmed in full");
    assertThat(check(question.withSkew(ClockSkew.parse("3"))).status()).isEqualTo(Status.AVOIDABLE);
  }

  private void add(String process, String format, Object... values) {
    logs.computeIfAbsent(process + ".jsonl", _ -> new StringBuilder())
        .append(("{" + format.formatted(values) + "}\n").replace('\'', '"'));
  }

  private Verdict check(Question question) throws Exception {
    Map<String, String> texts = new TreeMap<>();
    logs.forEach((name, text) -> texts.put(name, text.toString()));
    Trace trace = Traces.read(RunSource.ofLogs("run", texts));
    Verdict verdict = new Checker(trace).check(question, CheckOptions.DEFAULT);
    System.out.println("STATS " + verdict.stats() + verdict.outcome().status());
    return verdict;
  }
}
