package io.cutcheck.generate.simulation;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws nodes in proportion to a weight for each rank, with the ranks dealt out at random. */
public final class WeightedNodePicker {
  private static final int SLOTS = 1 << 16;

  private final char[] slots = new char[SLOTS];
  private final SplittableRandom random;

  public WeightedNodePicker(int nodes, IntToDoubleFunction weightOfRank, SplittableRandom random) {
    this.random = random;
    List<Integer> ranked = IntStream.range(0, nodes).boxed().collect(Collectors.toList());
    Collections.shuffle(ranked, random);
    double total = IntStream.range(0, nodes).mapToDouble(weightOfRank).sum();
    double reached = 0;
    int from = 0;
    for (int rank = 0; rank < nodes; rank++) {
      reached += weightOfRank.applyAsDouble(rank);
      int to = rank == nodes - 1 ? SLOTS : (int) (SLOTS * reached / total);
      Arrays.fill(slots, from, to, (char) ranked.get(rank).intValue());
      from = to;
    }
  }

  public int draw() {
    return slots[random.nextInt(SLOTS)];
  }
}
