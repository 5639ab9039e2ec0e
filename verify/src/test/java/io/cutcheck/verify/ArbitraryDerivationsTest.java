package io.cutcheck.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.run.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * No derivation, however wrong, changes what the checker finds on a small run. The thresholds are
 * at the very peak, where a bound that is off by one lets a false claim through.
 */
class ArbitraryDerivationsTest {
  private static final int RUNS = Integer.getInteger("runs", 120);

  private static final List<String> QUANTITIES =
      List.of(
          "sum(m.credits for m in inflight)",
          "2 * sum(p.x for p in procs) - count(m.urgent for m in inflight)",
          "proc(\"n0\").b and not any(m.urgent for m in inflight) and sum(p.x for p in procs)",
          "proc(\"n0\").up <= proc(\"n1\").up and sum(-p.balance for p in procs)",
          "count(p.b for p in procs) >= 2 and sum(m.credits for m in inflight)",
          "count(p.b for p in procs) * sum(p.x for p in procs)",
          "count(p.b and q.b for p, q in pairs(procs)) - count(p.a and q.up > 0 for p, q in"
              + " pairs(procs))",
          "sum(max(p.up, q.up) - min(p.x, q.x) for p, q in pairs(procs))",
          "count(p.a and q.b for p, q in pairs(procs)) - count(p.a or q.x > 1 for p, q in"
              + " pairs(procs))",
          "count(p.b and any(dst(m) == name(p) for m in inflight) for p in procs) + proc(\"n1\").x",
          "max(count(dst(m) == name(p) for m in inflight) - p.up for p in procs)");

  @Test
  void falseClaimsAreRefusedAndTrueOnesConfirmed() {
    for (int seed = 0; seed < RUNS; seed++) {
      RandomRun logs = RandomRuns.tiny(seed);
      Trace trace = logs.trace();
      BruteForce truth = new BruteForce(trace);
      Verifier verifier = new Verifier(trace);
      Random random = new Random(seed);
      for (Query query : queries(truth, seed)) {
        var derivations = new RandomDerivations(new Run(trace), query, random);
        Finding.Level expected =
            truth.status(query) == Status.HELD ? Finding.Level.REFUSED : Finding.Level.IN_FULL;
        for (int attempt = 0; attempt < 20; attempt++) {
          Verdict verdict = Verdicts.of(query, Verdicts.NEVER_HELD, Proof.of(derivations.next()));
          assertThat(verifier.verify(verdict, true).level())
              .as(() -> verdict.toJson() + " on " + logs)
              .isEqualTo(expected);
        }
      }
    }
  }

  private static List<Query> queries(BruteForce truth, int seed) {
    List<Query> queries = new ArrayList<>();
    for (String quantity : QUANTITIES) {
      IntFunction<Query> atLeast = bound -> Queries.parse("possibly " + quantity + " >= " + bound);
      int peak = -60;
      for (int step = 128; step > 0; step /= 2) {
        peak += truth.status(atLeast.apply(peak + step)) == Status.HELD ? step : 0;
      }
      queries.add(atLeast.apply(seed % 5 == 0 ? peak + 1 : peak));
    }
    RandomQueries random = new RandomQueries(seed);
    IntStream.range(0, 5)
        .forEach(_ -> queries.add(Queries.parse("possibly " + random.predicate())));
    return queries;
  }
}
