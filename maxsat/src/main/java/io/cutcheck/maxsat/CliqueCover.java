package io.cutcheck.maxsat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * Finds by propagation which members exclude each other, and makes one member of each clique
 * (Ignatiev et al. 2019). A clique of n lowers the bound as n - 1 cores would, with no search.
 */
final class CliqueCover {
  /** The graph takes a bit for each pair. */
  private static final int MOST_MEMBERS = 1 << 14;

  private final Propagator state;
  private final MemberWeights members;
  private final Consumer<Inference> proof;
  private final int[] literals;
  private final BitSet[] excludes;

  CliqueCover(Propagator state, MemberWeights members, Consumer<Inference> proof) {
    this.state = state;
    this.members = members;
    this.proof = proof;
    int[] all = members.weighingAtLeast(1);
    literals = Arrays.copyOf(all, Math.min(all.length, MOST_MEMBERS));
    excludes = new BitSet[literals.length];
    Arrays.setAll(excludes, _ -> new BitSet());
  }

  /** Tries each member alone, and refutes those that fail. */
  void probe(long lastStep, Runnable report) {
    int[] placeOfNegation = new int[2 * state.variables()];
    Arrays.fill(placeOfNegation, -1);
    for (int at = 0; at < literals.length; at++) {
      placeOfNegation[literals[at] ^ 1] = at;
    }
    for (int at = 0; at < literals.length && !state.isRefuted && state.steps < lastStep; at++) {
      if (state.valueOf(literals[at]) != 0) {
        continue;
      }
      int start = state.trail.size();
      state.decide(literals[at]);
      boolean isPossible = state.propagate();
      for (int place = start; isPossible && place < state.trail.size(); place++) {
        int other = placeOfNegation[state.trail.getInt(place)];
        if (other >= 0) {
          excludes[at].set(other);
          excludes[other].set(at);
        }
      }
      state.backtrack(0);
      if (!isPossible) {
        proof.accept(new Inference.Lemma(new int[] {literals[at] ^ 1}));
        state.addClause(literals[at] ^ 1);
        state.isRefuted |= !state.propagate();
      }
      report.run();
    }
  }

  /** Covers greedily, those with few neighbours first. Returns by how much the bound falls. */
  long cover(long enough) {
    BitSet left = new BitSet();
    for (int at = 0; at < literals.length; at++) {
      left.set(at, state.valueOf(literals[at]) == 0);
    }
    int[] degree = new int[literals.length];
    int[] seeds = left.stream().toArray();
    for (int seed : seeds) {
      excludes[seed].and(left);
      degree[seed] = excludes[seed].cardinality();
    }
    IntArrays.mergeSort(seeds, (a, b) -> Integer.compare(degree[a], degree[b]));
    long fall = 0;
    for (int seed : seeds) {
      while (left.get(seed) && fall < enough && excludes[seed].intersects(left)) {
        int[] places = cliqueAround(seed, left, degree);
        fall += merge(Arrays.stream(places).map(at -> literals[at]).toArray());
        for (int at : places) {
          left.set(at, members.has(literals[at]));
        }
      }
    }
    return fall;
  }

  private int[] cliqueAround(int seed, BitSet left, int[] degree) {
    BitSet candidates = (BitSet) excludes[seed].clone();
    candidates.and(left);
    IntArrayList clique = IntArrayList.of(seed);
    while (!candidates.isEmpty()) {
      int next = candidates.nextSetBit(0);
      for (int at = next; at >= 0; at = candidates.nextSetBit(at + 1)) {
        next = degree[at] < degree[next] ? at : next;
      }
      state.steps += 1 + candidates.cardinality() / 8;
      clique.add(next);
      candidates.and(excludes[next]);
    }
    return clique.toIntArray();
  }

  private long merge(int[] clique) {
    long weight = members.takeLeast(clique);
    proof.accept(new Inference.Clique(clique.clone(), weight));
    int some = state.newLiteral();
    int[] clause = Arrays.copyOf(clique, clique.length + 1);
    clause[clique.length] = some ^ 1;
    state.addClause(clause);
    members.add(some, weight);
    return (clique.length - 1) * weight;
  }
}
