package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.trace.Trace;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Questions with a case for each key, where a case has too many replicas for a join. */
class ManyCasesTest {
  private static final int REPLICAS = 30;
  private static final int KEYS = 100;
  private static final int WRITES = 400;
  private static final String DISAGREE_WHEN_QUIET =
      """
      possibly any(not any(m.key == k for m in inflight)
                   and max(p.value[k] for p in procs) != min(p.value[k] for p in procs) for k in keys("value"))
      """;

  @Test
  void replicasAgreeWheneverNothingIsInFlight() {
    Verdict verdict = check(ring(-1), DISAGREE_WHEN_QUIET);
    assertThat(verdict.status()).isEqualTo(Status.NEVER_HELD);
    assertThat(verdict.outcome().method()).isEqualTo("lockstep");
  }

  @Test
  void replicasDifferByOneWriteAtMost() {
    Verdict verdict =
        check(
            ring(-1),
            """
            possibly any(max(p.value[k] for p in procs) - min(p.value[k] for p in procs)
                         > 100 * count(m.key == k for m in inflight) for k in keys("value"))
            """);
    assertThat(verdict.status()).isEqualTo(Status.NEVER_HELD);
    assertThat(verdict.outcome().method()).isEqualTo("boxes");
  }

  @Test
  void oneReplicaThatSkipsOneWriteIsFound() {
    assertThat(check(ring(WRITES / 2), DISAGREE_WHEN_QUIET).status()).isEqualTo(Status.HELD);
  }

  @Test
  void thePeakOfASumForEachKeyIsMeasured() {
    String lag =
        "highest max(sum(proc(\"r0\").value[k] - p.value[k] for p in procs) for k in"
            + " keys(\"value\"))";
    assertThat(((Outcome.Measured) check(ring(-1), lag).outcome()).value())
        .isEqualTo((REPLICAS - 1L) * KEYS);
  }

  private static Verdict check(Trace trace, String query) {
    Verdict verdict =
        new Checker(trace).check(Question.adHoc(query).withBudget(0), CheckOptions.DEFAULT);
    assertThat(Certification.in(verdict)).contains("confirmed in full");
    return verdict;
  }

  /** Each write goes round the replicas before the next begins. One replica only passes one on. */
  private static Trace ring(int skipped) {
    Map<String, String> logs = new HashMap<>();
    for (int replica = 0; replica < REPLICAS; replica++) {
      StringBuilder log = new StringBuilder();
      for (int write = 1; write <= WRITES; write++) {
        int id = write * REPLICAS + replica;
        String receive = replica == 0 ? "" : "'m" + (id - 1) + "'";
        String set =
            write == skipped && replica == REPLICAS / 2 ? "" : "'k" + write % KEYS + "':" + write;
        log.append(
            "{'recv':[%s],'set':{'value':{%s}},'send':[{'id':'m%d','to':'r%d','data':{'key':'k%d'}}]}%n"
                .formatted(receive, set, id, (replica + 1) % REPLICAS, write % KEYS));
        if (replica == 0) {
          log.append("{'recv':['m%d']}%n".formatted(id + REPLICAS - 1));
        }
      }
      logs.put("r" + replica + ".jsonl", log.toString().replace('\'', '"'));
    }
    return new RandomRun("ring", logs).trace();
  }
}
