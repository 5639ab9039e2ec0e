package io.cutcheck.verify.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Status;
import io.cutcheck.query.fit.Fitter;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.run.Run;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that fit a shortcut of the join, or only nearly do, agree with brute force. */
class JoinShortcutsTest {
  private static final int RUNS = Integer.getInteger("runs", 150);
  private static final Pattern CHOICE = Pattern.compile("\\{([^{}]*)}");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "any({p.b|p.a|true} and {q.b|q.b|true} and p.x == q.{x|x|up} and {p.up|p.a} !="
            + " {q.up|q.a|prev(q).up} for p, q in pairs(procs))",
        "any(p.{b|a} == q.b and p.{x|up} != q.x for p in procs(\"n{0|*}\") for q in"
            + " {procs|events|procs(\"n1\")})",
        "any({k in q.log|true|p.x in q.log} and p.log[k] != q.log[k] for p, q in pairs(procs) for k"
            + " in {p.log|keys(\"log\")})",
        "any(m.txn == n.txn and {m.urgent|true} and {n.urgent|true} and {src(m) != src(n)|m.credits"
            + " != n.credits|m != n} for m in {sent|received|inflight} for n in"
            + " {sent|received|inflight})",
        "any({p.a and |}{sum|max|min}(q.{x|up} for q in procs if q.b {==|!=} {p|prev(p)}.{a|b})"
            + " {>|<|==} {0|2|5|p.x} for p in {procs|events})",
        "any({not |}{sender(m)|receiver(m)|prev(sender(m))}.{a|b|x > 1} and m.credits {>|==}"
            + " {0|1|3} for m in {sent|received|received|inflight})"
      })
  void aTrueCutIsFoundExactlyIfThereIsOne(String template) {
    int asked = 0;
    for (int seed = 0; seed < RUNS; seed++) {
      RandomRun run =
          RandomRuns.withHistory(seed, 2 + seed % 2, seed % 10 == 0 ? 70 : 4 + seed % 13);
      Trace trace = run.trace();
      var truth = new BruteForce(trace);
      var random = new Random(seed * 7919L);
      var plans = new RandomPlans(random);
      for (int i = 0; i < 8; i++) {
        Query query = Queries.parse("possibly " + filledIn(template, random));
        if (new Fitter(trace).fit(query, Map.of(), ClockSkew.UNBOUNDED).error().isEmpty()) {
          asked++;
          JoinChecker checker = plans.checker(new JoinChecker(new Run(trace)));
          JoinPlan plan = plans.plan(query.predicate(), trace.processNames().size());
          assertThat(
                  checker
                      .trueCut(
                          query.predicate(),
                          checker.allCuts(ClockSkew.UNBOUNDED),
                          plan,
                          Meter.unlimited())
                      .isPresent())
              .as("%s on %s", query.text(), run)
              .isEqualTo(truth.status(query) == Status.HELD);
        }
      }
    }
    assertThat(asked).isGreaterThan(RUNS);
  }

  private static String filledIn(String template, Random random) {
    return CHOICE
        .matcher(template)
        .replaceAll(
            it -> {
              String[] options = it.group(1).split("\\|", -1);
              return options[random.nextInt(options.length)];
            });
  }
}
