package io.cutcheck.detect.closure;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.ortools.Loader;
import com.google.ortools.graph.MaxFlow;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.query.proof.SumBound;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MaximumClosureTest {
  @Test
  void findsTheMaximumThatBruteForceFinds() {
    Seeds.fresh(
        3000,
        seed -> {
          SplittableRandom random = new SplittableRandom(seed);
          Trace trace =
              (random.nextInt(20) == 0 ? RandomRuns.small(seed) : RandomRuns.tiny(seed)).trace();
          WeightedOrder problem = WeightedOrder.random(trace, random);
          List<int[]> cuts = new BruteForce(trace).cuts().stream().filter(problem::isCut).toList();
          long maximum = cuts.stream().mapToLong(problem::weightOf).max().orElseThrow();

          assertAnswers(problem, maximum);
        });
  }

  @Test
  void agreesWithOrTools() {
    Seeds.fresh(
        300,
        seed -> {
          SplittableRandom random = new SplittableRandom(seed);
          assertAgreesWithOrTools(WeightedOrder.random(RandomRuns.medium(seed).trace(), random));
        });
  }

  @Test
  void agreesWithOrToolsAtTheRealBoxAndWindowSizes() {
    Seeds.fresh(
        6,
        seed -> {
          SplittableRandom random = new SplittableRandom(seed);
          Trace trace = RandomRuns.of(seed, random.nextInt(2, 40), 80_000).trace();
          WeightedOrder problem = WeightedOrder.random(trace, random);
          assertAgreesWithOrTools(
              new WeightedOrder(problem.order(), problem.weights(), ClosureTuning.DEFAULT));
        });
  }

  @Test
  void aFlowAlongCausesProvesWhatItClaimsAndMostlyFindsOne() {
    int found = 0;
    for (long seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      EventOrder order = EventOrder.of(RandomRuns.of(seed, random.nextInt(2, 9), 1_500).trace());
      WeightedOrder problem =
          new WeightedOrder(order, risesAfterFalls(order, random), ClosureTuning.DEFAULT);
      EventBox all = new EventBox(order, order.least(), order.greatest());
      if (CausalFlow.below(1, all, problem.sum(), Meter.unlimited()).orElse(null)
          instanceof Flow flow) {
        found++;
        var proof =
            new MaximumClosure.NotReached(new int[0], List.of(new SumBound.Window(0, 0, flow)));
        assertThat(problem.boundProvedBy(proof)).isZero();
      }
    }
    assertThat(found).isGreaterThan(80);
  }

  /** Each rise has a fall of its own, somewhere in its past, so no cut weighs more than 0. */
  private static long[] risesAfterFalls(EventOrder order, SplittableRandom random) {
    long[] weights = new long[order.events().count()];
    for (int pair = 0; pair < 60; pair++) {
      int rise = random.nextInt(weights.length);
      int process = random.nextInt(order.events().processCount());
      int state = order.leastCutWith(rise)[process] - random.nextInt(1 << random.nextInt(7));
      if (state > 0) {
        int amount = random.nextInt(1, 5);
        weights[rise] += amount;
        weights[order.events().event(process, state)] -= amount;
      }
    }
    return weights;
  }

  @Test
  void aRunWithoutEventsHasOnlyTheEmptyCut() {
    Trace trace = new RandomRun("no events", Map.of("n0.jsonl", "{\"end\":0}\n")).trace();
    WeightedOrder problem =
        new WeightedOrder(EventOrder.of(trace), new long[0], ClosureTuning.DEFAULT);
    assertAnswers(problem, 0);
  }

  private static void assertAnswers(WeightedOrder problem, long maximum) {
    MaximumClosure.Maximum most = problem.closure().maximum();
    assertThat(problem.isCut(most.cut())).isTrue();
    assertThat(problem.weightOf(most.cut())).isEqualTo(most.weight()).isEqualTo(maximum);
    assertThat(problem.boundProvedBy(most.beyond())).isLessThanOrEqualTo(maximum);

    long[] bounds = {
      maximum, maximum + 1, maximum - 1, maximum / 2, maximum * 2 + 1, -(1L << 62), 1L << 62
    };
    for (long bound : bounds) {
      MaximumClosure.Result result = problem.closure().reach(bound);
      assertThat(result instanceof MaximumClosure.Reached)
          .as("a cut of %d, at most %d", bound, maximum)
          .isEqualTo(bound <= maximum);
      if (result instanceof MaximumClosure.Reached(int[] cut)) {
        assertThat(problem.isCut(cut)).isTrue();
        assertThat(problem.weightOf(cut)).isGreaterThanOrEqualTo(bound);
      } else {
        assertThat(problem.boundProvedBy((MaximumClosure.NotReached) result)).isLessThan(bound);
      }
    }
  }

  /** Picard's reduction, with a node for each event and no contraction. */
  private static void assertAgreesWithOrTools(WeightedOrder problem) {
    Loader.loadNativeLibraries();
    EventOrder order = problem.order();
    Edges needs = order.needs();
    int source = order.events().count();
    int sink = source + 1;
    long unlimited = 1L << 62;
    long positive = 0;
    MaxFlow flow = new MaxFlow();
    flow.addArcWithCapacity(source, sink, 0);
    for (int rank = 0; rank < order.openCount(); rank++) {
      int event = order.eventAt(rank);
      long weight = problem.weights()[event];
      positive += Math.max(0, weight);
      flow.addArcWithCapacity(source, event, Math.max(0, weight));
      flow.addArcWithCapacity(event, sink, Math.max(0, -weight));
      if (order.events().numberOf(event) > 1) {
        flow.addArcWithCapacity(event, event - 1, unlimited);
      }
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        flow.addArcWithCapacity(event, needs.target(edge), unlimited);
      }
    }
    assertThat(flow.solve(source, sink)).isEqualTo(MaxFlow.Status.OPTIMAL);
    long maximum = problem.weightOf(order.least()) + positive - flow.getOptimalFlow();
    flow.delete();

    assertAnswers(problem, maximum);
  }
}
