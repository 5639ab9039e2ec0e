package io.cutcheck.detect.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.join.column.RunIndexes;
import io.cutcheck.detect.join.scan.JoinResult;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Status;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomNestedQueries;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The join against brute force, on every kind of predicate, whether or not it suits a join. */
class JoinSolverTest {
  private static final long FIRST_SEED = Long.getLong("seed", 1);
  private static final int RUNS = Integer.getInteger("runs", 400);
  private static final int QUERIES_PER_RUN = 25;

  @Test
  void agreesWithBruteForceOnKeysHistoryAndMessages() {
    compare(RUNS, RandomRuns::withHistory, seed -> new RandomHistoryQueries(seed)::next);
  }

  @Test
  void agreesWithBruteForceOnCurrentStates() {
    compare(RUNS, RandomRuns::tiny, seed -> new RandomQueries(seed)::next);
  }

  /** Only these have buckets large enough for zone maps, and ranges long enough for trees. */
  @Test
  void agreesWithBruteForceOnLongRunsOfFewProcesses() {
    compare(
        RUNS / 10,
        seed -> RandomRuns.withHistory(seed, 2 + (int) (seed % 2), 60),
        seed -> new RandomHistoryQueries(seed)::next);
  }

  @Test
  void agreesWithBruteForceOnEqualValuesAtDifferentKeys() {
    List<String> queries =
        List.of(
            "possibly any(count(q.x == p.up for q in procs) == 2 for p in procs)",
            "possibly any(sum(q.up for q in procs if q.a and q.x == m.credits) == 3 for m in"
                + " inflight)",
            "possibly any(p.x - min((s.x for s in history(p) if s.a), default=0) + 1 > 3 for p in"
                + " procs)",
            "possibly any(2 - (p.x - max(q.x for q in procs if q.b)) < 0 for p in procs)",
            "possibly sum(count(q.x > p.x for q in procs) if p.a else 0 for p in procs) == 3",
            "possibly any(i != j and p.log[i] == p.log[j] for p in procs for i in p.log for j in"
                + " p.log)",
            "possibly any(i < j and p.log[i] == q.log[j] + 1 for p, q in pairs(procs) for i in"
                + " p.log for j in prev(q).log)",
            "possibly any(count(q.log[j] == p.x for q in procs for j in q.log) == 2 for p in"
                + " procs)",
            "possibly any(p.log[i] == m.credits and i > 1 for m in inflight for p in procs for i in"
                + " p.log)",
            "possibly any(p.x > max(q.log[i] for q in procs if q.a) + 2 for p in procs for i in"
                + " p.log)");
    compare(
        RUNS / 4,
        RandomRuns::withHistory,
        _ -> Stream.generate(() -> queries).flatMap(List::stream).iterator()::next);
  }

  @Test
  void agreesWithBruteForceWhereAggregatesAreTestedEarly() {
    compare(
        RUNS / 40,
        seed -> RandomRuns.withHistory(seed, 2, 60),
        seed -> asPossibly(new RandomNestedQueries(seed)::aggregateBesidePair));
  }

  @Test
  void agreesWithBruteForceOnAggregatesOverOnePast() {
    compare(
        RUNS,
        RandomRuns::withHistory,
        seed -> asPossibly(new RandomNestedQueries(seed)::overOnePast));
  }

  @Test
  void agreesWithBruteForceOnTwoPairs() {
    compare(
        RUNS / 40,
        seed -> RandomRuns.withHistory(seed, 2, 60),
        seed -> asPossibly(new RandomNestedQueries(seed)::twoPairs));
  }

  @Test
  void agreesWithBruteForceOnBands() {
    compare(
        RUNS / 10, JoinSolverTest::longer, seed -> asPossibly(new RandomNestedQueries(seed)::band));
  }

  @Test
  void agreesWithBruteForceOnNothingBetween() {
    compare(
        RUNS / 200,
        seed -> RandomRuns.withHistory(seed, 2, 200),
        seed -> asPossibly(new RandomNestedQueries(seed)::nothingBetween));
  }

  @Test
  void agreesWithBruteForceOnRanksAmongPairs() {
    compare(
        RUNS / 10,
        seed -> RandomRuns.withHistory(seed, 2, 16),
        seed -> asPossibly(new RandomNestedQueries(seed)::rankAmongPairs));
  }

  @Test
  void agreesWithBruteForceOnExtremesOfHistories() {
    compare(
        RUNS / 10,
        JoinSolverTest::longer,
        seed -> asPossibly(new RandomNestedQueries(seed)::extremeOfHistories));
  }

  @Test
  void agreesWithBruteForceOnMessagesAndTheirEnds() {
    compare(
        RUNS / 10,
        seed -> RandomRuns.withHistory(seed, 3, 16),
        seed -> asPossibly(new RandomNestedQueries(seed)::messageAndItsEnd));
  }

  @Test
  void agreesWithBruteForceOnDeadlines() {
    compare(
        RUNS / 40,
        seed -> RandomRuns.withHistory(seed, 3, 45),
        seed -> asPossibly(new RandomNestedQueries(seed)::deadline));
  }

  @Test
  void agreesWithBruteForceOnTurns() {
    compare(
        RUNS / 4,
        seed -> RandomRuns.withHistory(seed, 2, 30),
        seed -> asPossibly(new RandomNestedQueries(seed)::exclusion));
  }

  private static RandomRun longer(long seed) {
    return seed % 4 == 0
        ? RandomRuns.withHistory(seed, 2, 80)
        : RandomRuns.withHistory(seed, 3, 26);
  }

  private static Supplier<String> asPossibly(Supplier<String> predicates) {
    return () -> "possibly " + predicates.get();
  }

  /** A tree of zones has a power of two of leaves, and the last may have no rows. */
  @Test
  void anEmptyZoneIsNoMember() {
    List<String> queries =
        List.of(
            "possibly ended and any(not any(seq(e) - seq(f) <= -1 for f in events if f.a) for e in"
                + " events)",
            "possibly ended and any(not any(ts(sender(n)) > ts(sender(m)) for n in sent) for m in"
                + " sent)",
            "possibly ended and any(not any(ts(sender(n)) >= ts(sender(m)) for n in sent) for m in"
                + " sent)");
    compare(
        20,
        seed -> RandomRuns.withHistory(seed, 2, 150),
        _ -> Stream.generate(() -> queries).flatMap(List::stream).iterator()::next);
  }

  @Test
  void aCaseThatIsDecidedOnlyWhenItIsEvaluatedAgainIsNotGivenUp() {
    Trace trace = RandomRuns.of(770160L, 5, 10).trace();
    Query query = Queries.parse("possibly all(r.a for r in procs if proc(\"n0\").x == r.up)");
    JoinResult result =
        new JoinSolver(EventOrder.of(trace), new RunIndexes(trace))
            .solve(JoinQuery.of(query.predicate(), trace).orElseThrow(), Meter.unlimited());
    assertThat(result).isInstanceOf(JoinResult.Match.class);
  }

  private static void compare(
      int count, Function<Long, RandomRun> runs, Function<Long, Supplier<String>> queries) {
    AtomicInteger matches = new AtomicInteger();
    AtomicInteger refutations = new AtomicInteger();
    Seeds.inParallel(
        LongStream.range(FIRST_SEED, FIRST_SEED + count),
        seed -> {
          RandomRun run = runs.apply(seed);
          Trace trace = run.trace();
          BruteForce truth = new BruteForce(trace);
          JoinSolver solver = new JoinSolver(EventOrder.of(trace), new RunIndexes(trace));
          Supplier<String> texts = queries.apply(seed);
          for (int i = 0; i < QUERIES_PER_RUN; i++) {
            Query query = Queries.parse(texts.get().replaceFirst("^definitely", "possibly"));
            JoinResult result =
                solver.solve(
                    JoinQuery.of(query.predicate(), trace).orElseThrow(), Meter.unlimited());
            String where = run + ": " + query.text();
            if (result instanceof JoinResult.Match(int[] cut, _, _, _)) {
              assertThat(truth.isWitness(query, cut)).as(where).isTrue();
              matches.incrementAndGet();
            } else {
              assertThat(result).as(where).isInstanceOf(JoinResult.NoMatch.class);
              assertThat(truth.status(query)).as(where).isEqualTo(Status.NEVER_HELD);
              refutations.incrementAndGet();
            }
          }
        });
    assertThat(List.of(matches.get(), refutations.get())).allMatch(found -> found > count);
  }
}
