package io.cutcheck.verify.solved;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.maxsat.Inference;
import io.cutcheck.maxsat.Instance;
import io.cutcheck.maxsat.Instance.Weighted;
import io.cutcheck.maxsat.Maximiser;
import io.cutcheck.maxsat.ParallelProbes;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The solver finds the optimum and proves it, and no altered proof shows a lower bound. */
class BoundReplayTest {
  private static final int RUNS = Integer.getInteger("runs", 1_500);
  private static final int VARIABLES = 11;
  private static final int FORGERIES = 30;

  @Test
  void onRandomInstances() {
    onRandomInstances(RUNS);
  }

  static void onRandomInstances(int runs) {
    int refused = 0;
    for (int seed = 0; seed < runs; seed++) {
      var random = new Random(seed * 7919L);
      Instance instance = anyInstance(random);
      long optimum = optimumOf(instance);
      List<Inference> proof = new ArrayList<>();
      Maximiser.Result result =
          Maximiser.solve(
              instance,
              PairProbes.of(instance, Meter.unlimited()),
              0,
              Long.MAX_VALUE,
              proof::add,
              _ -> {});
      assertThat(result.bound()).as("seed %d", seed).isEqualTo(optimum);
      assertThat(
              Maximiser.solve(
                      instance, ParallelProbes.of(instance, _ -> {}), 0, 1L << 40, _ -> {}, _ -> {})
                  .bound())
          .as("seed %d, with the engine's probes", seed)
          .isEqualTo(optimum);
      assertThat(excludes(instance, proof, optimum + 1)).as("seed %d", seed).isTrue();
      for (int i = 0; i < FORGERIES && optimum >= 0 && !proof.isEmpty(); i++) {
        try {
          assertThat(excludes(instance, forged(proof, random), optimum))
              .as("seed %d", seed)
              .isFalse();
        } catch (CheckerLimitReached | IndexOutOfBoundsException _) {
          refused++;
        }
      }
    }
    assertThat(refused).isGreaterThan(runs);
  }

  private static boolean excludes(Instance instance, List<Inference> proof, long weight) {
    var replay = new BoundReplay(instance, Meter.unlimited());
    proof.forEach(replay);
    return replay.excludes(weight);
  }

  /** One inference claims more, and takes the place of the true one or comes after it. */
  private static List<Inference> forged(List<Inference> proof, Random random) {
    int at = random.nextInt(proof.size());
    int more = random.nextInt(2);
    Inference bolder =
        switch (proof.get(at)) {
          case Inference.Lemma(int[] clause) ->
              new Inference.Lemma(Arrays.copyOf(clause, clause.length - 1));
          case Inference.Core(int[] core, long weight) when random.nextBoolean() ->
              new Inference.Clique(Arrays.stream(core).map(it -> it >> 1).toArray(), weight);
          case Inference.Core(int[] core, long weight) ->
              new Inference.Core(Arrays.copyOf(core, core.length - 1 + more), weight + more);
          case Inference.Demand(long weight) -> new Inference.Demand(weight + 1);
          case Inference.Impossible(int place) -> new Inference.Impossible(place + more);
          case Inference.Clique(int[] clique, long weight) when random.nextBoolean() ->
              new Inference.Clique(
                  IntStream.concat(Arrays.stream(clique), random.ints(1, 0, VARIABLES)).toArray(),
                  weight);
          case Inference.Clique(int[] clique, long weight) ->
              new Inference.Clique(clique, weight + more);
          case Inference.Relaxation(int core, int missing, long weight) ->
              new Inference.Relaxation(core, missing - 1 + more, weight + more);
        };
    List<Inference> forged = new ArrayList<>(proof);
    forged.add(at + 1, bolder);
    if (random.nextBoolean()) {
      forged.remove(at);
    }
    return forged;
  }

  private static Instance anyInstance(Random random) {
    List<int[]> clauses = new ArrayList<>();
    for (int count = random.nextInt(30); count > 0; count--) {
      clauses.add(random.ints(random.nextInt(2, 5), 0, 2 * VARIABLES).toArray());
    }
    List<Instance.AtLeast> rows = new ArrayList<>();
    for (int count = random.nextInt(4); count > 0; count--) {
      Weighted sum = anySum(random);
      rows.add(new Instance.AtLeast(sum, sum.total() * random.nextInt(40, 70) / 100));
    }
    return new Instance(VARIABLES, clauses, rows, anySum(random));
  }

  private static Weighted anySum(Random random) {
    int[] literals = IntStream.range(0, VARIABLES).map(it -> 2 * it + random.nextInt(2)).toArray();
    return new Weighted(
        literals, random.longs(VARIABLES, 1, random.nextBoolean() ? 2 : 9).toArray());
  }

  private static long optimumOf(Instance instance) {
    return IntStream.range(0, 1 << VARIABLES)
        .filter(
            bits ->
                instance.clauses().stream()
                    .allMatch(it -> Arrays.stream(it).anyMatch(literal -> isTrue(literal, bits))))
        .filter(
            bits -> instance.rows().stream().allMatch(it -> weight(it.sum(), bits) >= it.bound()))
        .mapToLong(bits -> weight(instance.objective(), bits))
        .max()
        .orElse(Maximiser.INFEASIBLE);
  }

  private static long weight(Weighted sum, int bits) {
    return IntStream.range(0, VARIABLES)
        .filter(at -> isTrue(sum.literals()[at], bits))
        .mapToLong(at -> sum.weights()[at])
        .sum();
  }

  private static boolean isTrue(int literal, int bits) {
    return (bits >> (literal >> 1) & 1) != (literal & 1);
  }
}
