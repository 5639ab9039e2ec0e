package io.cutcheck.detect.pair;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.bind.Binder;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Implications;
import io.cutcheck.detect.order.StreamedVectorClocks;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Status;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Trace;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PairSolverTest {
  private static final List<PairSolver.Limits> LIMITS =
      List.of(
          new PairSolver.Limits(Long.MAX_VALUE, 0), // walks alone
          new PairSolver.Limits(-1, Long.MAX_VALUE), // one shard of clocks
          new PairSolver.Limits(3, 100), // walks, then shards that must be narrowed
          new PairSolver.Limits(-1, 0)); // a shard for each process

  @ParameterizedTest
  @ValueSource(
      strings = {
        "p.lease and q.term > p.term",
        "p.up > q.up + 4",
        "p.a and q.b and p.x + q.x >= 8",
        "p.a and q.a and p.x == q.x and p.up != q.up",
        "p.x * q.x == 12",
        "p.lease and any(m.kind == \"lease\" for m in inflight)"
      })
  void walksAndShardsOfEverySizeAgreeWithBruteForce(String body) {
    Query query = Queries.parse("possibly any(" + body + " for p, q in pairs(procs))");
    int[] byOutcome = new int[2];
    for (long seed = 0; seed < 150; seed++) {
      RandomRun run = RandomRuns.small(seed);
      Trace trace = run.trace();
      FormulaFactory formulas = new FormulaFactory(Meter.unlimited());
      Linearizer linearizer = new Linearizer(trace, formulas);
      Formula formula = new Binder(trace).bind(query.predicate(), formulas);
      List<Optional<PairCondition>> cases =
          FormulaFactory.disjuncts(formula).stream()
              .map(c -> PairCondition.of(c, formulas, linearizer))
              .toList();
      if (cases.stream().anyMatch(Optional::isEmpty)) {
        continue;
      }
      BruteForce truth = new BruteForce(trace);
      boolean held = truth.status(query) == Status.HELD;
      for (PairSolver.Limits limits : LIMITS) {
        PairSolver pairs = new PairSolver(EventOrder.of(trace), formulas, limits);
        Optional<int[]> result = pairs.find(cases.stream().map(Optional::orElseThrow).toList());
        boolean right = result.map(cut -> truth.isWitness(query, cut)).orElse(!held);
        assertThat(right).as("%s with %s on %s", result, limits, run).isTrue();
      }
      byOutcome[held ? 1 : 0]++;
    }
    assertThat(byOutcome).as("never held, and held").doesNotContain(0);
  }

  @Test
  void streamedClocksEqualPlainVectorClocksAtEveryShardSize() {
    for (long seed = 0; seed < 40; seed++) {
      Random dice = new Random(seed);
      EventOrder whole = EventOrder.of(RandomRuns.medium(seed).trace());
      EventOrder order = seed % 2 == 0 ? whole : withCycles(whole, dice);
      Events events = order.events();
      BitSet marked = new BitSet();
      IntStream.range(0, events.count()).filter(_ -> dice.nextInt(4) == 0).forEach(marked::set);
      int[][] plain = plainClocks(order, marked);
      for (int width = 1; width <= events.processCount(); width++) {
        for (int first = 0; first < events.processCount(); first += width) {
          int end = Math.min(first + width, events.processCount());
          compareShard(order, marked, plain, first, end, "seed " + seed);
        }
      }
    }
  }

  private static void compareShard(
      EventOrder order, BitSet marked, int[][] plain, int first, int end, String seed) {
    int[] columns = new int[order.events().processCount()];
    Arrays.setAll(columns, process -> process >= first && process < end ? process - first : -1);
    StreamedVectorClocks clocks =
        new StreamedVectorClocks(order, columns, end - first, marked, Integer.MAX_VALUE);
    for (int rank = 0; rank < order.openCount(); rank++) {
      int event = order.eventAt(rank);
      int[] streamed = clocks.at(order.ranks()[event]);
      if (!Arrays.equals(streamed, 0, end - first, plain[event], first, end)) {
        throw new AssertionError(seed + ": event " + event + ", columns " + first + " to " + end);
      }
    }
  }

  private static EventOrder withCycles(EventOrder order, Random dice) {
    Implications implications = new Implications(order.events());
    for (int i = 0; i < order.openCount() / 20; i++) {
      int rank = dice.nextInt(order.openCount() - 5);
      implications.add(order.eventAt(rank), order.eventAt(rank + 1 + dice.nextInt(4)));
    }
    return order.slice(implications).orElseThrow();
  }

  /** A full clock for every event, by passing over all edges until nothing changes. */
  private static int[][] plainClocks(EventOrder order, BitSet marked) {
    Events events = order.events();
    Edges needs = order.needs();
    int[][] clocks = new int[events.count()][events.processCount()];
    marked.stream().forEach(e -> clocks[e][events.processOf(e)] = events.numberOf(e));
    for (boolean changed = true; changed; ) {
      changed = false;
      for (int rank = 0; rank < order.openCount(); rank++) {
        int event = order.eventAt(rank);
        changed |= events.numberOf(event) > 1 && raise(clocks[event], clocks[event - 1]);
        for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
          changed |= raise(clocks[event], clocks[needs.target(edge)]);
        }
      }
    }
    return clocks;
  }

  private static boolean raise(int[] clock, int[] other) {
    int[] before = clock.clone();
    Arrays.setAll(clock, process -> Math.max(clock[process], other[process]));
    return !Arrays.equals(before, clock);
  }
}
