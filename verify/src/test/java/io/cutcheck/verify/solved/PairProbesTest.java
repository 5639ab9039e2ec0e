package io.cutcheck.verify.solved;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.maxsat.Exclusions;
import io.cutcheck.maxsat.Instance;
import io.cutcheck.maxsat.Instance.Weighted;
import io.cutcheck.maxsat.ParallelProbes;
import io.cutcheck.query.meter.Meter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With several words and batches of probes, each exclusion follows by plain unit propagation. */
class PairProbesTest {
  @ParameterizedTest
  @ValueSource(ints = {63, 64, 65, 200, 512, 513, 1100})
  void bothProbersClaimOnlyWhatFollows(int size) {
    for (int seed = 0, tried = 0; tried < 5; seed++) {
      Instance instance = anyInstance(size, new Random(seed * 7919L + size));
      int[] members = instance.objective().literals();
      var plain = new UnitPropagation(instance, Meter.unlimited());
      if (plain.isContradictory()) {
        continue; // Everything follows, but the plain propagation has stopped half way.
      }
      tried++;
      for (Exclusions found :
          List.of(
              PairProbes.of(instance, Meter.unlimited()), ParallelProbes.of(instance, _ -> {}))) {
        int pairs = 0;
        for (int one = 0; one < size; one++) {
          boolean isImpossible = has(found.impossible(), one);
          assertThat(!isImpossible || plain.refutes(members[one])).isTrue();
          for (int other = 0; other < size && !isImpossible; other++) {
            if (has(found.excluded()[other], one)) {
              assertThat(plain.refutes(members[one], members[other])).isTrue();
              pairs++;
            }
          }
        }
        assertThat(pairs).isGreaterThan(size / 8);
      }
    }
  }

  private static boolean has(long[] bits, int place) {
    return (bits[place / Long.SIZE] >>> place & 1) != 0;
  }

  private static Instance anyInstance(int size, Random random) {
    List<int[]> clauses = new ArrayList<>();
    for (int count = 0; count < size; count++) {
      clauses.add(literals(count % 3 == 0 ? 3 : 2, size, random));
    }
    List<Instance.AtLeast> rows = new ArrayList<>();
    for (int count = 0; count < size / 10; count++) {
      var sum = new Weighted(literals(5, size, random), random.longs(5, 1, 9).toArray());
      rows.add(new Instance.AtLeast(sum, sum.total() / 2));
    }
    int[] members = IntStream.range(0, size).map(it -> 2 * it + random.nextInt(2)).toArray();
    return new Instance(
        size, clauses, rows, new Weighted(members, random.longs(size, 1, 2).toArray()));
  }

  private static int[] literals(int count, int variables, Random random) {
    return random
        .ints(0, variables)
        .distinct()
        .limit(count)
        .map(it -> 2 * it + random.nextInt(2))
        .toArray();
  }
}
