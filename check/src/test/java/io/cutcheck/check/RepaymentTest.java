package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.Finding;
import io.cutcheck.verify.Verifier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A bound on a sum for each of many keys or processes. */
class RepaymentTest {
  private static final int RUNS = Integer.getInteger("runs", 120);
  private static final int WORKERS = 40;
  private static final int KEYS = 30;
  private static final int USERS = 48;
  private static final int ROUNDS = 2;
  private static final int LENT_KEYS = 200;
  private static final int RECORDS = 6_000;
  private static final String AHEAD =
      """
      possibly any(sum(w.total[k] for w in procs("w*")) > proc("source").produced[k] for k in keys("produced"))
      """;
  private static final List<String> TEMPLATES =
      """
      possibly any(sum(q.balance + q.x for q in procs) - p.x > # for p in procs)
      possibly any(sum(q.up for q in procs) - 4 * p.up - 2 * p.term > # for p in procs)
      possibly any(p.a and sum(q.balance for q in procs) + p.up > # for p in procs)
      possibly any(count(q.lease for q in procs) + p.term - sum(q.term for q in procs) < 4 - # for p in procs)
      possibly any(sum(q.balance for q in procs) + max(p.x, proc("n0").up) > # for p in procs)
      possibly any(p.up + sum(m.credits for m in inflight if dst(m) != name(p)) > # for p in procs)
      """
          .lines()
          .toList();

  /** Each sum is asked about at its greatest value, and one above. */
  @Test
  void bothOpinionsAgreeWithBruteForceAtTheEdge() {
    int byRepayment = 0;
    for (int seed = 0; seed < RUNS; seed++) {
      RandomRun run = RandomRuns.withHistory(seed, 3 + seed % 3, 8 + seed % 13);
      Trace trace = run.trace();
      ClockSkew skew = new RandomHistoryQueries(seed).skew();
      BruteForce truth = new BruteForce(trace, skew);
      for (String template : truth.hasSchedule() ? TEMPLATES : List.<String>of()) {
        int bound = -8;
        while (truth.status(at(template, bound + 1, skew).query()) == Status.HELD) {
          bound++;
        }
        for (int edge = bound; edge <= bound + 1; edge++) {
          Question question = at(template, edge, skew);
          Verdict verdict = compare(question, truth.status(question.query()), run, trace);
          byRepayment += verdict.outcome().method().contains("repayment") ? 1 : 0;
        }
      }
    }
    assertThat(byRepayment).isGreaterThan(RUNS / 4);
  }

  @Test
  void noWorkerIsAheadOfTheSource() {
    Verdict verdict = new Checker(pipeline(-1)).check(Question.adHoc(AHEAD), CheckOptions.DEFAULT);
    assertThat(verdict.status()).isEqualTo(Status.NEVER_HELD);
    assertThat(verdict.outcome().method()).isEqualTo("repayment");
    assertThat(Certification.in(verdict)).contains("confirmed in full");
  }

  @Test
  void oneRecordThatCountsTwiceIsFound() {
    Trace trace = pipeline(RECORDS / 2);
    Question question = Question.adHoc(AHEAD);
    assertThat(new Checker(trace).check(question, CheckOptions.DEFAULT).status())
        .isEqualTo(Status.HELD);
    assertThat(levelOfClaim(question, trace)).isEqualTo(Finding.Level.REFUSED);
  }

  /**
   * The cases of all keys name the same processes, so only the ids of their sums tell them apart.
   */
  @Test
  void theCheckerReplaysOneFlowForEachKey() {
    Trace trace = loans();
    String query =
        "possibly any(sum(u.has[k] for u in procs(\"u*\")) > proc(\"pool\").lent[k] for k in"
            + " keys(\"lent\"))";
    Verdict verdict = new Checker(trace).check(Question.adHoc(query), CheckOptions.DEFAULT);
    assertThat(verdict.outcome().method()).isEqualTo("sum");
    assertThat(Certification.in(verdict)).contains("confirmed in full");
    assertThat(verdict.stats().get("checker_steps")).isLessThan(400L * trace.events().count());
  }

  /** A pool lends a unit of one key after another to each user, who gives it back. */
  private static Trace loans() {
    Map<String, StringBuilder> logs = new HashMap<>();
    for (int round = 0; round < ROUNDS * LENT_KEYS; round++) {
      StringBuilder pool = logs.computeIfAbsent("pool", _ -> new StringBuilder());
      for (int user = 0; user < USERS; user++) {
        Object[] values = {round % LENT_KEYS, round * USERS + user, user, user + 1};
        pool.append(
            "{'set':{'lent':{'k%d':%4$d}},'send':[{'id':'a%2$d','to':'u%3$d'}]}%n"
                .formatted(values));
        logs.computeIfAbsent("u" + user, _ -> new StringBuilder())
            .append("{'recv':['a%2$d'],'set':{'has':{'k%1$d':1}}}%n".formatted(values))
            .append(
                "{'set':{'has':{'k%d':0}},'send':[{'id':'b%d','to':'pool'}]}%n".formatted(values));
      }
      for (int user = 0; user < USERS; user++) {
        pool.append(
            "{'recv':['b%d'],'set':{'lent':{'k%d':%d}}}%n"
                .formatted(round * USERS + user, round % LENT_KEYS, USERS - 1 - user));
      }
    }
    return traceOf(logs);
  }

  private static Verdict compare(Question question, Status truth, RandomRun run, Trace trace) {
    Verdict verdict = new Checker(trace).check(question, CheckOptions.DEFAULT.withCertify(false));
    String what = "%s within %s on %s".formatted(question.query().text(), question.skew(), run);
    assertThat(verdict.status()).as(what).isEqualTo(truth);
    assertThat(levelOfClaim(question, trace))
        .as(what)
        .isEqualTo(truth == Status.HELD ? Finding.Level.REFUSED : Finding.Level.IN_FULL);
    return verdict;
  }

  private static Finding.Level levelOfClaim(Question question, Trace trace) {
    Proof proof = Proof.of(new Derivation.Repayment(Derivation.BOUNDS));
    return new Verifier(trace)
        .certify(question, new Outcome.NeverHeld("claimed", ""), proof, Meter.unlimited())
        .finding()
        .level();
  }

  private static Question at(String template, int bound, ClockSkew skew) {
    return Question.adHoc(template.replace("#", "(" + bound + ")")).withSkew(skew);
  }

  /** A source sends each record by way of a relay to one of the workers, which adds it up. */
  private static Trace pipeline(int countedTwice) {
    Map<String, StringBuilder> logs = new HashMap<>();
    int[] produced = new int[KEYS];
    int[][] totals = new int[WORKERS][KEYS];
    for (int record = 0; record < RECORDS; record++) {
      int key = record % KEYS;
      int worker = record / KEYS % WORKERS;
      produced[key] += 2;
      totals[worker][key] += record == countedTwice ? 2 * RECORDS : 2;
      logs.computeIfAbsent("source", _ -> new StringBuilder())
          .append(
              "{'set':{'produced':{'k%d':%d}},'send':[{'id':'a%d','to':'relay'}]}%n"
                  .formatted(key, produced[key], record));
      logs.computeIfAbsent("relay", _ -> new StringBuilder())
          .append(
              "{'recv':['a%d'],'send':[{'id':'b%d','to':'w%d'}]}%n"
                  .formatted(record, record, worker));
      logs.computeIfAbsent("w" + worker, _ -> new StringBuilder())
          .append(
              "{'recv':['b%d'],'set':{'total':{'k%d':%d}}}%n"
                  .formatted(record, key, totals[worker][key]));
    }
    return traceOf(logs);
  }

  private static Trace traceOf(Map<String, StringBuilder> logs) {
    Map<String, String> texts = new HashMap<>();
    logs.forEach((name, log) -> texts.put(name + ".jsonl", log.toString().replace('\'', '"')));
    return new RandomRun("pipeline", texts).trace();
  }
}
