package io.cutcheck.maxsat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;

/**
 * Looks for a heavy set of members of which none excludes another, by tabu search (Wu, Hao and
 * Glover 2012). Where each member stands for a box of cuts, such a set has a cut in common.
 */
public final class HeavySet {
  private static final int VISITS_PER_STEP = 32;
  private static final int TENURE = 7;
  private static final int MOVES_PER_JUMP = 200;

  private final ExclusionGraph graph;
  private final int[] candidates;
  private final Random random = new Random(0);
  private final IntArrayList chosen = new IntArrayList();

  // By place: its weight less that of the chosen ones that it excludes, and when it may be chosen.
  private final long[] gain;
  private final int[] freeFrom;

  private int[] best = {};
  private long bestWeight;
  private long weight;
  private long visits;

  /** It begins with those that have the highest price. */
  HeavySet(ExclusionGraph graph, IntUnaryOperator price) {
    this.graph = graph;
    gain = graph.weights.clone();
    freeFrom = new int[gain.length];
    candidates = graph.places.clone();
    IntArrays.mergeSort(
        candidates, (a, b) -> Integer.compare(price.applyAsInt(b), price.applyAsInt(a)));
    for (int place : candidates) {
      if (gain[place] == graph.weights[place]) {
        choose(place, 0, 1);
      }
    }
  }

  /**
   * The places of many members that weigh the same, and of which none excludes another.
   *
   * @param exclusions may be changed
   * @param bound no more are looked for
   * @param work is told of the steps that were taken
   */
  public static int[] largest(
      Exclusions exclusions,
      IntUnaryOperator price,
      long bound,
      long idleMoves,
      LongConsumer work) {
    long[] weights = new long[exclusions.excluded().length];
    Arrays.fill(weights, 1);
    var graph = new ExclusionGraph(exclusions, weights);
    var set = new HeavySet(graph, price);
    set.improve(bound, idleMoves, Long.MAX_VALUE);
    work.accept(set.steps() + graph.visits() / VISITS_PER_STEP);
    return set.places();
  }

  long steps() {
    return visits / VISITS_PER_STEP;
  }

  long weight() {
    return bestWeight;
  }

  int[] places() {
    return best;
  }

  /** Until it weighs as much as the bound, or so many moves have found nothing better. */
  void improve(long bound, long idleMoves, long steps) {
    for (int move = 1, lastGain = 0;
        bestWeight < bound && move - lastGain < idleMoves && steps() < steps;
        move++) {
      int next = candidates[random.nextInt(candidates.length)];
      long most = Long.MIN_VALUE;
      int ties = 1;
      for (int at = move % MOVES_PER_JUMP == 0 ? candidates.length : 0;
          at < candidates.length;
          at++) {
        int place = candidates[at];
        if (gain[place] >= most && freeFrom[place] <= move) {
          ties = gain[place] > most ? 1 : ties + 1;
          most = gain[place];
          next = ties == 1 || random.nextInt(ties) == 0 ? place : next;
        }
      }
      visits += 2L * candidates.length;
      long before = bestWeight;
      if (freeFrom[next] != Integer.MAX_VALUE) {
        choose(next, move, ties);
      }
      lastGain = bestWeight > before ? move : lastGain;
    }
  }

  private void choose(int place, int move, int ties) {
    for (int at = chosen.size() - 1; at >= 0; at--) {
      if (ExclusionGraph.has(graph.excluded[place], chosen.getInt(at))) {
        int other = chosen.removeInt(at);
        freeFrom[other] = move + TENURE + random.nextInt(ties);
        add(other, -graph.weights[other]);
      }
    }
    chosen.add(place);
    freeFrom[place] = Integer.MAX_VALUE;
    add(place, graph.weights[place]);
    if (weight > bestWeight) {
      bestWeight = weight;
      best = chosen.toIntArray();
    }
  }

  private void add(int place, long change) {
    weight += change;
    for (int other : graph.neighboursOf(place)) {
      gain[other] -= change;
    }
    visits += graph.neighboursOf(place).length + chosen.size();
  }
}
