package io.cutcheck.verify.graph;

import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.stream.IntStream;

/**
 * Ranks a graph's nodes so that no arc goes down. Then all the nodes of a cycle tie. The ranks come
 * from Kosaraju's algorithm, but only the test at the end is relied on.
 */
final class Ranks {
  private static final int STEPS_PER_ITEM = 6;

  private Ranks() {}

  static int[] of(int nodes, IntArrayList tails, IntArrayList heads, Meter meter) {
    meter.charge(STEPS_PER_ITEM * ((long) nodes + tails.size()));
    int[] ranks = new int[nodes];
    int[] finished = search(IntStream.range(0, nodes).toArray(), tails, heads, ranks);
    search(finished, heads, tails, ranks);
    for (int arc = 0; arc < tails.size(); arc++) {
      if (ranks[tails.getInt(arc)] > ranks[heads.getInt(arc)]) {
        throw new IllegalStateException("the checker's own ranks go down along an arc");
      }
    }
    return ranks;
  }

  /**
   * Searches depth first from each root in turn, and returns the nodes, the last to be left first.
   *
   * @param trees gets, by node, the place of the root from which it was found
   */
  private static int[] search(int[] roots, IntArrayList from, IntArrayList to, int[] trees) {
    int[] starts = new int[roots.length + 1];
    from.forEach(node -> starts[node]++);
    for (int node = 0; node < roots.length; node++) {
      starts[node + 1] += starts[node];
    }
    int[] neighbours = new int[from.size()];
    for (int arc = 0; arc < neighbours.length; arc++) {
      neighbours[--starts[from.getInt(arc)]] = to.getInt(arc);
    }
    int[] finished = new int[roots.length];
    boolean[] entered = new boolean[roots.length];
    // A complement stands for leaving that node.
    IntArrayList work = new IntArrayList();
    for (int tree = 0, left = roots.length; tree < roots.length; tree++) {
      for (work.add(roots[tree]); !work.isEmpty(); ) {
        int node = work.removeInt(work.size() - 1);
        if (node < 0) {
          finished[--left] = ~node;
        } else if (!entered[node]) {
          entered[node] = true;
          trees[node] = tree;
          work.add(~node);
          for (int at = starts[node]; at < starts[node + 1]; at++) {
            if (!entered[neighbours[at]]) {
              work.add(neighbours[at]);
            }
          }
        }
      }
    }
    return finished;
  }
}
