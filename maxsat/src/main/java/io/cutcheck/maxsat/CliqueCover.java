package io.cutcheck.maxsat;

import static io.cutcheck.maxsat.ExclusionGraph.has;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Covers the members' weights by cliques of members that exclude each other. A clique of n lowers
 * the bound as n - 1 cores would, with no search (Ignatiev et al. 2019).
 *
 * <p>It colours greedily, and then dissolves one clique after another. A member without a clique
 * joins the one in which those that it must evict have the lowest price, and its own price rises
 * (the conflict optimiser of Crombez et al. 2022). A clique splits to take a lighter member.
 */
final class CliqueCover {
  private static final int VISITS_PER_STEP = 32;
  private static final int MOST_CLIQUES = 1 << 15;
  private static final long BARRED = Long.MAX_VALUE / 2;

  private final ExclusionGraph graph;
  private final Random random = new Random(0);

  // By clique. One that has been dissolved has no members, and its price is BARRED.
  private final List<IntArrayList> members = new ArrayList<>();
  private final LongArrayList weights = new LongArrayList();
  private final LongArrayList prices = new LongArrayList();
  private final IntArrayList dissolved = new IntArrayList();

  // By place.
  private final int[][] cliquesOf;
  private final int[] cliqueCount;
  private final long[] uncovered;
  private final int[] priceOf;

  private final IntArrayFIFOQueue waiting = new IntArrayFIFOQueue();
  private long[] costs = {};
  private List<Inference.Clique> best;
  private long bestWeight;
  private long weight;
  private long visits;

  /** Which greedy order is better depends on whether the objective lists cliques together. */
  static CliqueCover of(ExclusionGraph graph, long wanted) {
    var sparseFirst = new CliqueCover(graph, graph.places, graph.visits());
    if (sparseFirst.bound() < wanted) {
      return sparseFirst;
    }
    var asListed = new CliqueCover(graph, IntStream.of(graph.places).sorted().toArray(), 0);
    sparseFirst.visits += asListed.visits;
    asListed.visits = sparseFirst.visits;
    return asListed.bound() < sparseFirst.bound() ? asListed : sparseFirst;
  }

  private CliqueCover(ExclusionGraph graph, int[] order, long earlierVisits) {
    this.graph = graph;
    int size = graph.excluded.length;
    cliquesOf = new int[size][];
    Arrays.fill(cliquesOf, IntArrays.EMPTY_ARRAY);
    cliqueCount = new int[size];
    uncovered = Arrays.copyOf(graph.weights, size);
    priceOf = new int[size];
    Arrays.fill(priceOf, 1);
    visits = earlierVisits;
    ObjectArrayList<long[]> fitting = ObjectArrayList.wrap(new long[size][], 0);
    for (int place : order) {
      fitFirst(place, fitting);
    }
    keep();
  }

  long steps() {
    return visits / VISITS_PER_STEP;
  }

  /** Of the best cover, those with several members. */
  List<Inference.Clique> cliques() {
    return best;
  }

  /** The members that can be true together weigh no more. */
  long bound() {
    return bestWeight;
  }

  /** High for the members that were hard to cover, which are likely to be in a heaviest set. */
  int priceOf(int place) {
    return priceOf[place];
  }

  /** Until the bound is below what is wanted, or so many moves have not lowered it. */
  void tighten(long wanted, long idleMoves, long steps) {
    for (long idle = 0; bestWeight >= wanted && idle < idleMoves && steps() < steps; idle++) {
      if (members.size() > MOST_CLIQUES
          || waiting.isEmpty() && !dissolveCheapest(wanted)
          || !place(waiting.dequeueInt())) {
        return;
      } else if (waiting.isEmpty()) {
        keep();
        idle = 0;
      }
    }
  }

  /** By clique, {@code fitting} has the members that exclude all of its own. */
  private void fitFirst(int place, ObjectArrayList<long[]> fitting) {
    long[] excluded = graph.excluded[place];
    int clique = 0;
    for (int count = fitting.size(); clique < count && uncovered[place] > 0; clique++) {
      clique = firstWith(place, fitting.elements(), clique, count - 1);
      long[] fits = fitting.get(clique);
      if (has(fits, place)) {
        if (split(clique, uncovered[place])) {
          fitting.add(fits.clone());
        }
        join(clique, place);
        for (int word = 0; word < fits.length; word++) {
          fits[word] &= excluded[word];
        }
        visits += fits.length;
      }
    }
    if (uncovered[place] > 0) {
      weight += uncovered[place];
      join(newClique(uncovered[place]), place);
      fitting.add(excluded.clone());
    }
    visits += 32 + 2L * clique + excluded.length;
  }

  /** The first of these sets that has the place, or else the last. */
  private static int firstWith(int place, long[][] sets, int from, int last) {
    int word = place >>> 6;
    long bit = 1L << place;
    int at = from;
    while (at < last && (sets[at][word] & bit) == 0) {
      at++;
    }
    return at;
  }

  private int newClique(long itsWeight) {
    if (dissolved.isEmpty()) {
      dissolved.add(members.size());
      members.add(new IntArrayList());
      weights.add(0);
      prices.add(0);
    }
    int clique = dissolved.popInt();
    weights.set(clique, itsWeight);
    prices.set(clique, 0);
    return clique;
  }

  /** Leaves the clique at most this weight, and says whether a copy has got the rest. */
  private boolean split(int clique, long most) {
    long rest = weights.getLong(clique) - most;
    if (rest > 0) {
      weights.set(clique, most);
      int copy = newClique(rest);
      for (int place : members.get(clique).toIntArray()) {
        uncovered[place] += rest;
        join(copy, place);
      }
    }
    return rest > 0;
  }

  private void join(int clique, int place) {
    members.get(clique).add(place);
    cliquesOf[place] = IntArrays.grow(cliquesOf[place], cliqueCount[place] + 1);
    cliquesOf[place][cliqueCount[place]++] = clique;
    prices.elements()[clique] += priceOf[place];
    uncovered[place] -= weights.getLong(clique);
    visits += 16;
  }

  private void evict(int clique, int at) {
    int place = members.get(clique).removeInt(at);
    int[] own = cliquesOf[place];
    int index = 0;
    while (own[index] != clique) {
      index++;
    }
    own[index] = own[--cliqueCount[place]];
    prices.elements()[clique] -= priceOf[place];
    if (uncovered[place] == 0) {
      waiting.enqueue(place);
    }
    uncovered[place] += weights.getLong(clique);
    visits += 32 + index;
  }

  private boolean dissolveCheapest(long wanted) {
    int clique = cheapest(prices.elements());
    if (clique < 0) {
      return false;
    }
    split(clique, weight - wanted + 1);
    for (int at = members.get(clique).size() - 1; at >= 0; at--) {
      evict(clique, at);
    }
    weight -= weights.getLong(clique);
    prices.set(clique, BARRED);
    dissolved.add(clique);
    return true;
  }

  /** False if the member weighs more than all cliques. */
  private boolean place(int place) {
    int count = members.size();
    costs = costs.length < count ? new long[2 * count] : costs;
    long[] cost = costs;
    prices.getElements(0, cost, 0, count);
    int[] neighbours = graph.neighboursOf(place);
    int seen = 0;
    for (int other : neighbours) {
      int[] own = cliquesOf[other];
      int size = cliqueCount[other];
      for (int at = 0; at < size; at++) {
        cost[own[at]] -= priceOf[other];
      }
      seen += size;
    }
    visits += neighbours.length + seen;
    priceOf[place]++;
    for (int at = 0; at < cliqueCount[place]; at++) {
      cost[cliquesOf[place][at]] = BARRED;
      prices.elements()[cliquesOf[place][at]]++;
    }
    while (uncovered[place] > 0) {
      int clique = cheapest(cost);
      if (clique < 0) {
        return false;
      }
      cost[clique] = BARRED;
      split(clique, uncovered[place]); // a copy is made only in the last round
      for (int at = members.get(clique).size() - 1; at >= 0; at--) {
        if (!has(graph.excluded[place], members.get(clique).getInt(at))) {
          evict(clique, at);
        }
      }
      join(clique, place);
    }
    return true;
  }

  /** Any of the cheapest, or -1. */
  private int cheapest(long[] byClique) {
    int count = members.size();
    long least = BARRED;
    for (int clique = 0; clique < count; clique++) {
      least = Math.min(least, byClique[clique]);
    }
    if (least == BARRED) {
      return -1;
    }
    int clique = random.nextInt(count);
    while (byClique[clique] != least) {
      clique = clique + 1 == count ? 0 : clique + 1;
    }
    visits += count;
    return clique;
  }

  private void keep() {
    bestWeight = weight;
    best = new ArrayList<>();
    for (int clique = 0; clique < members.size(); clique++) {
      if (members.get(clique).size() > 1) {
        best.add(new Inference.Clique(members.get(clique).toIntArray(), weights.getLong(clique)));
      }
    }
    visits += 16L * members.size();
  }
}
