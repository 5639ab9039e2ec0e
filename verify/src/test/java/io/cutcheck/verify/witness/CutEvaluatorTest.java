package io.cutcheck.verify.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.fit.Fitter;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.run.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The evaluator agrees with the reference, whatever its hints, and its shortcuts save work. */
class CutEvaluatorTest {
  private static final int SEED = Integer.getInteger("seed", 0);
  private static final int RUNS = Integer.getInteger("runs", 150);
  private static final int MESSAGES = 20_000;
  private static final Trace LARGE = ring(0, 200, MESSAGES, MESSAGES);

  @Test
  void acceptsExactlyTheWitnessesOfRandomQueries() throws Exception {
    for (int seed = SEED; seed < SEED + RUNS; seed++) {
      RandomRun logs =
          seed % 15 == 0 ? RandomRuns.withHistory(seed, 2, 50) : RandomRuns.withHistory(seed);
      Trace trace = logs.trace();
      Run run = new Run(trace);
      var queries = new RandomHistoryQueries(seed);
      var older = new RandomQueries(seed);
      var random = new Random(seed);
      for (int i = 0; i < 30; i++) {
        String text = i % 4 == 0 ? older.predicate() : queries.predicate();
        Query query =
            Queries.parse((random.nextBoolean() ? "possibly (" : "possibly not (") + text + ")");
        ClockSkew skew = queries.skew();
        if (new Fitter(trace).fit(query, Map.of(), skew).error().isPresent()) {
          continue;
        }
        var truth = new BruteForce(trace, skew);
        for (int moved : new int[] {0, 0, 0, 1, -1, 2}) {
          int[] cut = truth.cuts().get(random.nextInt(truth.cuts().size())).clone();
          cut[random.nextInt(cut.length)] += moved;
          var evaluator =
              new CutEvaluator(run, cut, skew, Meter.unlimited())
                  .trying(random.nextBoolean() ? List.of() : anyHints(query.predicate(), random));
          assertThat(evaluator.witnessFault(query.predicate()).isEmpty())
              .as("%s at %s, with skew %s, on %s", query.text(), run.describe(cut), skew, logs)
              .isEqualTo(truth.isWitness(query, cut));
        }
      }
    }
  }

  /** Each of these takes a shortcut that needs more processes or members than tiny runs have. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(q.store[k] for k in keys(\"store\") for q in procs)",
        "sum(sum(q.store[k] + 1 for q in procs) * k for k in keys(\"store\"))",
        "sum(sum(q.store[k] + prev(q).store[k + 1] for q in procs(\"n1*\")) for k in"
            + " keys(\"store\"))",
        "sum(max(q.store[m.key] - 30 for q in procs) for m in sent)",
        "sum(min(q.store[m.key] for q in procs if q.x > 10) for m in received)",
        "sum(max(-q.store[m.key] for q in procs if q.team == m.v % 4) for m in sent)",
        "count(q.store[k] > p.x - 20 for p, q in pairs(procs) for k in p.store)",
        "count(any(k in q.store and q.x > p.x for q in procs) for p in procs for k in p.store)",
        "count(any(k not in q.store for q in procs if q.team == p.team) for p in procs for k in"
            + " p.store)",
        "count(any(any(q.store[j] > m.v for j in keys(\"store\")) for q in procs) for m in sent)",
        "sum(max(n.v // 9 for n in sent if n.key == m.key and dst(n) != src(m)) for m in received)",
        "sum(count(n.v > m.v // 10 * 10 and n.key == m.key % 2 for n in received) for m in sent)",
        "count(any(len(e.store) == m.key and e.team == m.v % 4 for e in events) for m in sent)",
        "count(any(e.store[m.key] > m.v for e in events) for m in sent)",
        "count(any(s.store[k] > e.x for s in history(e) for k in s.store) for e in events)",
        "sum(k for m in received for k in receiver(m).store)",
        "count(all(n.key != m.key and n.v != m.v for n in inflight) for m in received)",
        "count(before(a, b) for a in events(\"n1*\") for b in events)"
      })
  void shortcutsChangeNoValue(String sum) {
    for (int seed = 0; seed < 4; seed++) {
      Trace trace = ring(seed, 24, 160, 12);
      ClockSkew skew = ClockSkew.parse(seed % 2 == 0 ? "inf" : "12");
      int[] cut = trace.events().fullCut();
      long value =
          new CutEvaluator(new Run(trace), cut, skew, Meter.unlimited())
              .value(predicate(sum + " == 0").children().getFirst(), List.of());
      assertThat(
              new BruteForce(trace, skew)
                  .isTrue(Queries.parse("possibly " + sum + " == " + value), cut))
          .as("%d on seed %d", value, seed)
          .isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "all(any(m.key == n.key for n in sent) for m in sent)",
        "all(m.v <= max(n.v for n in sent) for m in sent)",
        "all(any(n.key == m.key and n.v < 0 or n.key == m.key and n.v >= 0 for n in sent) for m in"
            + " sent)",
        "not any(sender(m).team == sender(n).team and m.v + n.v < 0 for m in sent for n in sent)",
        "not any(q.store[k] > 50 for p, q in pairs(procs) for k in p.store)",
        "all(max(q.store[m.key] for q in procs) + sum(q.store[m.key] for q in procs) >= 0 for m in"
            + " sent)",
        "not any(a.team == b.team and name(a) == name(b) and len(a.store) < 0 - b.team for a in"
            + " events for b in events)",
        "all(before(sender(m), receiver(m)) for m in received)"
      })
  void aWitnessTakesFarFewerStepsThanItHasPairs(String text) {
    assertThat(
            atTheEnd(Meter.of(1_000L * MESSAGES, SafePoint.ON_INTERRUPT))
                .witnessFault(predicate(text)))
        .isEmpty();
  }

  @Test
  void hintsLeadStraightToTheTuple() {
    Expr any =
        predicate("any(m.id + n.id == %d for m in sent for n in sent)".formatted(2 * MESSAGES - 2));
    var run = new Run(LARGE);
    int last = 0;
    while (run.field("id").applyAsLong(last) != MESSAGES - 1) {
      last++;
    }
    var hint =
        new Binding(((Expr.Aggregate) any).clauses().getFirst().domain().span(), "m", last, 0);
    assertThat(
            atTheEnd(Meter.of(100L * MESSAGES, SafePoint.ON_INTERRUPT))
                .trying(List.of(hint))
                .isTrue(any))
        .isTrue();
    assertThatThrownBy(
            () -> atTheEnd(Meter.of(100L * MESSAGES, SafePoint.ON_INTERRUPT)).isTrue(any))
        .isInstanceOf(OutOfSteps.class);
  }

  @Test
  void aQuadraticCheckCanBeCancelled() {
    int[] safePoints = {0};
    SafePoint hundredth =
        () -> {
          if (++safePoints[0] == 100) {
            throw new CancellationException();
          }
        };
    Expr quadratic = predicate("count((m.id + n.id) % 7 == 0 for m in sent for n in sent) > 1");
    assertThatThrownBy(() -> atTheEnd(Meter.of(Long.MAX_VALUE, hundredth)).isTrue(quadratic))
        .isInstanceOf(CancellationException.class);
  }

  private static CutEvaluator atTheEnd(Meter meter) {
    return new CutEvaluator(new Run(LARGE), LARGE.events().fullCut(), ClockSkew.UNBOUNDED, meter);
  }

  private static Expr predicate(String text) {
    return Queries.parse("possibly " + text).predicate();
  }

  /** Many are no members of their domains. */
  private static List<Binding> anyHints(Expr expr, Random random) {
    List<Binding> hints = new ArrayList<>();
    if (expr instanceof Expr.Aggregate aggregate) {
      for (Expr.Clause clause : aggregate.clauses()) {
        for (String name : clause.domain().names()) {
          hints.add(
              new Binding(
                  clause.domain().span(), name, random.nextInt(-1, 6), random.nextInt(-1, 6)));
        }
      }
    }
    expr.children().forEach(child -> hints.addAll(anyHints(child, random)));
    return hints;
  }

  /** Each event sets or removes a key, sends a message, and receives one if any has come. */
  private static Trace ring(int seed, int processes, int events, int keys) {
    var random = new Random(seed);
    Map<String, String> logs = new TreeMap<>();
    StringBuilder[] lines = new StringBuilder[processes];
    String[] awaited = new String[processes];
    for (int process = 0; process < processes; process++) {
      lines[process] = new StringBuilder("{\"init\":{\"team\":%d}}\n".formatted(process % 4));
      awaited[process] = "";
    }
    for (int id = 0; id < events; id++) {
      int process = random.nextInt(processes);
      int next = (process + 1 + random.nextInt(2)) % processes;
      lines[process].append(
          """
          {"ts":%d,"recv":[%s],"set":{"x":%d,"store":{"%d":%s}},\
          "send":[{"id":"m%d","to":"n%d","data":{"id":%6$d,"key":%d,"v":%d}}]}
          """
              .formatted(
                  id + random.nextInt(10),
                  awaited[process],
                  random.nextInt(50),
                  random.nextInt(keys),
                  random.nextInt(3) == 0 ? "null" : random.nextInt(50),
                  id,
                  next,
                  random.nextInt(keys),
                  random.nextInt(50)));
      awaited[process] = "";
      awaited[next] = "\"m" + id + "\"";
    }
    for (int process = 0; process < processes; process++) {
      logs.put("n" + process + ".jsonl", lines[process].toString());
    }
    return new RandomRun("ring " + seed, logs).trace();
  }
}
