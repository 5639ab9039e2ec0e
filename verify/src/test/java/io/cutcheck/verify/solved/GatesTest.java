package io.cutcheck.verify.solved;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.maxsat.Instance;
import io.cutcheck.maxsat.Maximiser;
import io.cutcheck.maxsat.ParallelProbes;
import io.cutcheck.query.meter.Meter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A sum of random gates has its value at each input, also once it is written as first cases. */
class GatesTest {
  private static final int RUNS = Integer.getInteger("runs", 1_000);
  private static final int INPUTS = 4;

  /** With its value at each choice of the inputs. */
  private record Wire(int literal, IntPredicate isTrue) {}

  /** With its value at each choice of the inputs. */
  private record Total(WeightedLiterals sum, IntToLongFunction value) {}

  @Test
  void onRandomCircuits() {
    onRandomCircuits(RUNS);
  }

  static void onRandomCircuits(int runs) {
    for (int seed = 0; seed < runs; seed++) {
      var random = new Random(seed * 7919L);
      var gates = new Gates(Meter.unlimited());
      List<Wire> wires = new ArrayList<>();
      for (int input = 0; input < INPUTS; input++) {
        int bit = 1 << input;
        wires.add(new Wire(gates.fresh(), bits -> (bits & bit) != 0));
      }
      wires.add(new Wire(Gates.TRUE, _ -> true));
      for (int count = 0; count < 5; count++) {
        wires.add(anyGate(some(wires, random), gates, random));
      }
      Total total = totalOf(some(wires.subList(INPUTS, wires.size()), random), random);
      WeightedLiterals sum =
          seed % 2 == 0
              ? total.sum
              : FirstCases.of(total.sum, total.sum.constant(), gates, _ -> false, _ -> -1);
      Instance free = gates.instance(sum.literals());
      for (int bits = 0; bits < 1 << INPUTS; bits++) {
        List<int[]> clauses = new ArrayList<>(free.clauses());
        for (Wire input : wires.subList(0, INPUTS)) {
          clauses.add(new int[] {input.literal ^ (input.isTrue.test(bits) ? 0 : 1)});
        }
        assertThat(
                sum.constant()
                    + optimumOf(
                        new Instance(free.variables(), clauses, free.rows(), free.objective())))
            .as("seed %d, inputs %d", seed, bits)
            .isEqualTo(total.value.applyAsLong(bits));
      }
    }
  }

  /** The first member has up to five cases, so the room for cases ends at each place near it. */
  @Test
  void firstCasesDropNoMemberWhereTheirRoomEnds() {
    for (int cases = 1; cases <= 5; cases++) {
      var gates = new Gates(Meter.unlimited());
      var sum = new WeightedLiterals();
      sum.add(gates.or(IntStream.range(0, cases).map(_ -> gates.fresh()).toArray()), 1);
      int[] others = IntStream.range(0, 16381).map(_ -> gates.fresh()).toArray();
      Arrays.stream(others).forEach(it -> sum.add(it, 1));
      assertThat(FirstCases.of(sum, 0, gates, _ -> false, _ -> -1).literals().literals())
          .endsWith(others);
    }
  }

  private static long optimumOf(Instance instance) {
    return Maximiser.solve(
            instance, ParallelProbes.of(instance, _ -> {}), 0, Long.MAX_VALUE, _ -> {}, _ -> {})
        .bound();
  }

  /** One to four, of which half are negated. They may repeat. */
  private static List<Wire> some(List<Wire> wires, Random random) {
    return random
        .ints(random.nextInt(1, 5), 0, wires.size())
        .mapToObj(wires::get)
        .map(it -> random.nextBoolean() ? it : new Wire(it.literal ^ 1, it.isTrue.negate()))
        .toList();
  }

  private static Wire anyGate(List<Wire> inputs, Gates gates, Random random) {
    int[] literals = inputs.stream().mapToInt(Wire::literal).toArray();
    Total total = totalOf(inputs, random);
    long level = random.nextInt(-3, 6);
    return switch (random.nextInt(3)) {
      case 0 ->
          new Wire(
              gates.and(literals), bits -> inputs.stream().allMatch(it -> it.isTrue.test(bits)));
      case 1 ->
          new Wire(
              gates.or(literals), bits -> inputs.stream().anyMatch(it -> it.isTrue.test(bits)));
      default ->
          new Wire(gates.atLeast(total.sum, level), bits -> total.value.applyAsLong(bits) >= level);
    };
  }

  private static Total totalOf(List<Wire> wires, Random random) {
    long[] weights = random.longs(wires.size(), -3, 5).toArray();
    var sum = new WeightedLiterals();
    IntStream.range(0, weights.length).forEach(at -> sum.add(wires.get(at).literal, weights[at]));
    return new Total(
        sum,
        bits ->
            IntStream.range(0, weights.length)
                .filter(at -> wires.get(at).isTrue.test(bits))
                .mapToLong(at -> weights[at])
                .sum());
  }
}
