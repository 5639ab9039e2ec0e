package io.cutcheck.verify.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.limits.InvalidStep;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.run.Run;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What tiny runs never reach: zones of large buckets, groups of processes, and limits on work. */
@Tag("long")
class LargeBucketsTest {
  private static final int SEEDS = Integer.getInteger("runs", 3);
  private static final int MESSAGES = 100_000;

  /** Each message is lost, has a key of its own and one key that all share. */
  private static final Trace LOST =
      new RandomRun(
              "lost messages",
              Map.of(
                  "a.jsonl",
                  IntStream.range(0, MESSAGES)
                      .mapToObj(
                          i ->
                              "{\"ts\":%d,\"send\":[{\"id\":\"m%1$d\",\"to\":\"a\",\"data\":{\"k\":%1$d,\"hot\":1}}]}\n"
                                  .formatted(i))
                      .collect(Collectors.joining())))
          .trace();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(any(m.k == n.k for n in inflight) for m in inflight) >= 100000",
        "all(count(n.hot == m.hot and n.k < m.k for n in sent) == m.k for m in sent)",
        "all(sum(n.k for n in sent if n.hot == m.hot and n.k < m.k) * 2 == m.k * (m.k - 1) for m in"
            + " sent)",
        "all(max(n.k for n in sent if before(sender(n), sender(m))) <= m.k for m in sent)",
        "not any(m.hot == n.hot and src(m) != src(n) for m in sent for n in sent)",
        "not any(before(sender(m), sender(n)) and ts(sender(n)) < ts(sender(m)) for m in sent for n"
            + " in sent)"
      })
  void aJoinTakesFarFewerStepsThanItHasPairs(String predicate) {
    assertThat(falseAtTheEnd(predicate, Meter.of(2_000L * MESSAGES, SafePoint.ON_INTERRUPT)))
        .isEmpty();
  }

  @Test
  void aJoinThatIsQuadraticCanBeLimitedAndCancelled() {
    String predicate = "count((m.k + n.k) % 7 == 0 for m in sent for n in sent) > 1";
    assertThatThrownBy(() -> falseAtTheEnd(predicate, Meter.of(10_000_000, SafePoint.ON_INTERRUPT)))
        .isInstanceOf(OutOfSteps.class);
    int[] safePoints = {0};
    SafePoint hundredth =
        () -> {
          if (++safePoints[0] == 100) {
            throw new CancellationException();
          }
        };
    assertThatThrownBy(() -> falseAtTheEnd(predicate, Meter.of(Long.MAX_VALUE, hundredth)))
        .isInstanceOf(CancellationException.class);
  }

  private static Optional<int[]> falseAtTheEnd(String text, Meter meter) {
    Expr opposite = Queries.parse("possibly not (" + text + ")").predicate();
    var checker = new JoinChecker(new Run(LOST));
    int[] full = LOST.events().fullCut();
    CutInterval end =
        checker.allCuts(ClockSkew.UNBOUNDED).between(full, full, Meter.unlimited()).orElseThrow();
    return checker.trueCut(opposite, end, JoinPlan.AS_WRITTEN, meter);
  }

  /**
   * The threshold is raised until the checker finds no cut, so a wrongly closed case would show.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "any(p.x - q.x >= %d for p, q in pairs(procs))",
        "any(p.team == q.team and p.x + q.x >= %d and p.x != q.x for p, q in pairs(procs))",
        "any(p.x >= %1$d and q.x >= %1$d and p.store[k] != q.store[k] for p, q in pairs(procs)"
            + " for k in p.store if k in q.store)",
        "any(p.x >= %1$d and q.x >= %1$d and p.store[k] != q.store[k] for p, q in pairs(procs)"
            + " for k in p.store)",
        "any(j != k and p.store[j] // 2 == q.store[k] and p.x + q.x >= %d for p, q in pairs(procs)"
            + " for j in p.store for k in keys(\"store\"))",
        "any(p.x - max(q.store[m.key] for q in procs) >= %d for m in inflight for p in procs)",
        "any(m.v + n.v >= %d and m != n for m in inflight for n in inflight)",
        "any(m.key == n.key and m.v - n.v >= %d for m in inflight for n in received)",
        "any(m.v + p.x >= %d for p in procs for m in inflight)",
        "any(p.x + sum(m.v for m in inflight) >= %d for p in procs)",
        "any(m.v >= %d and not any(n.key == m.key and n.v > m.v for n in received) for m in"
            + " inflight)",
        "any(m.v + n.v >= %d and not before(sender(m), sender(n)) and not before(sender(n),"
            + " sender(m)) and m != n for m in inflight for n in sent)",
        "any(p.x - count(e.x > p.x for e in events) >= %d for p in procs)",
        "any(p.x - max(s.x for s in history(prev(p))) + q.x >= %d for p, q in pairs(procs))",
        "any(sum(q.store[k] for q in procs) + p.x >= %d for p in procs for k in p.store)",
        "any(count(q.store[m.key] >= m.v for q in procs) + m.v >= %d for m in inflight)",
        "any(p.x * q.x - q.team == 397 and p.x + q.x >= %d or p.x + q.x >= %1$d + 9"
            + " for p, q in pairs(procs))",
        "any(p.x + sum(e.x - 20 for e in events if e.team == p.team) >= %d for p in procs)",
        "any(p.x + count(e.team == p.team for e in events) >= %d for p in procs)",
        "any(m.v + sum(n.v - 20 for n in received if n.key == m.key) >= %d for m in inflight)",
        "any(m.v - min((n.v for n in sent if n.key == m.key and n != m), default=0) >= %d for m in"
            + " inflight)",
        "any(min(q.store[m.key] + 1 for q in procs if q.team < 2) + m.v >= %d for m in inflight)",
        "any(p.x - min((s.x for s in history(p) if s.store[k] > 9), default=0) >= %d for p in procs"
            + " for k in p.store)",
        "any(q.seen[k] + p.store[k] >= %d for p, q in pairs(procs) for k in p.store if k in"
            + " q.seen)",
        "any(m.key in prev(e).store and e.x + prev(e).store[m.key] >= %d and name(e) == dst(m)"
            + " for m in inflight for e in events)",
        "any(m.v + n.v >= %d and before(receiver(m), sender(n)) and m.key == \"k1\" for m in"
            + " received for n in inflight)",
        "any(count(q.x // 8 == p.x // 8 and q.x > 3 for q in procs) * 9 + p.x >= %d for p in"
            + " procs)",
        "any(m.v - sum(q.x for q in procs if q.x // 25 == m.v // 25) >= %d for m in inflight)",
        "all(p.x < 48 for p in procs) and any(p.x + q.x >= %d for p, q in pairs(procs))",
        "sum(p.x for p in procs) - 200 >= %d"
      })
  void findsTheExactThresholdOnARunOfManyProcesses(String template) {
    for (int seed = 0; seed < SEEDS; seed++) {
      Trace trace = tokenRun(seed);
      ClockSkew skew = ClockSkew.parse(seed % 3 == 2 ? "12" : "inf");
      var run = new Run(trace);
      var usual = new JoinChecker(run);
      var plans = new RandomPlans(new Random(seed));
      var truth = new BruteForce(trace, skew);
      int reached = -1_000;
      int beyond = 2_000;
      while (beyond - reached > 1) {
        int threshold = (reached + beyond) >> 1;
        Query query = Queries.parse("possibly " + template.formatted(threshold));
        Optional<int[]> cut =
            plans
                .checker(usual)
                .trueCut(
                    query.predicate(),
                    usual.allCuts(skew),
                    plans.plan(query.predicate(), run.processes()),
                    Meter.unlimited());
        assertThat(cut.stream().allMatch(it -> truth.isWitness(query, it)))
            .as("seed %d", seed)
            .isTrue();
        reached = cut.isPresent() ? threshold : reached;
        beyond = cut.isPresent() ? beyond : threshold;
      }
      Query refuted = Queries.parse("possibly " + template.formatted(beyond));
      assertThat(truth.cuts().stream().noneMatch(cut -> truth.isTrue(refuted, cut)))
          .as("seed %d", seed)
          .isTrue();
    }
  }

  @Test
  void anEquationIsTriedOnAllValuesOfItsVariables() {
    Trace trace = tokenRun(0);
    var run = new Run(trace);
    var truth = new BruteForce(trace);
    for (int product = 380; product < 420; product++) {
      Query query =
          Queries.parse("possibly any(p.x * q.x == " + product + " for p, q in pairs(procs))");
      Expr predicate = query.predicate();
      var checker = new JoinChecker(run);
      assertThat(
              checker
                  .trueCut(
                      predicate,
                      checker.allCuts(ClockSkew.UNBOUNDED),
                      JoinPlan.AS_WRITTEN,
                      Meter.unlimited())
                  .isPresent())
          .as(query.text())
          .isEqualTo(truth.cuts().stream().anyMatch(cut -> truth.isTrue(query, cut)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0 18", "-1 0", "2 1", "1 1", "0 1,1 2"})
  void aPlanWithMalformedGroupsIsRefused(String text) {
    List<int[]> groups =
        Stream.of(text.split(","))
            .map(group -> Stream.of(group.split(" ")).mapToInt(Integer::parseInt).toArray())
            .toList();
    var run = new Run(tokenRun(0));
    Expr predicate = Queries.parse("possibly false").predicate();
    var checker = new JoinChecker(run);
    var plan = new JoinPlan(List.of(), groups);
    assertThatThrownBy(
            () ->
                checker.trueCut(
                    predicate, checker.allCuts(ClockSkew.UNBOUNDED), plan, Meter.unlimited()))
        .isInstanceOf(InvalidStep.class);
  }

  /** Two tokens wander among six teams of three, mostly within a team, so that cuts stay few. */
  private static Trace tokenRun(int seed) {
    var random = new Random(seed);
    Map<String, String> logs = new TreeMap<>();
    for (int process = 0; process < 18; process++) {
      logs.put(
          "n" + process + ".jsonl", "{\"init\":{\"team\":%d,\"x\":0}}\n".formatted(process / 3));
    }
    int[] holders = {0, 3};
    String[] awaited = {"", ""};
    for (int step = 0; step < 90; step++) {
      int token = random.nextInt(2);
      int process = holders[token];
      holders[token] =
          random.nextInt(5) == 0 ? random.nextInt(18) : process / 3 * 3 + random.nextInt(3);
      String line =
          """
          {"ts":%d,"recv":[%s],"set":{"x":%d,"store":{"k%d":%d},"seen":{"k%d":%s}},\
          "send":[{"id":"m%1$d","to":"n%d","data":{"key":"k%d","v":%d}}]}
          """
              .formatted(
                  step,
                  awaited[token],
                  random.nextInt(50),
                  random.nextInt(3),
                  random.nextInt(50),
                  3 - random.nextInt(3),
                  random.nextInt(3) == 0 ? null : random.nextInt(50),
                  holders[token],
                  random.nextInt(2),
                  random.nextInt(50));
      logs.merge("n" + process + ".jsonl", line, String::concat);
      awaited[token] = "\"m" + step + "\"";
    }
    return new RandomRun("tokens " + seed, logs).trace();
  }
}
