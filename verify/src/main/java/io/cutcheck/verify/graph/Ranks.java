package io.cutcheck.verify.graph;

import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.stream.IntStream;

/**
 * Ranks a graph's nodes so that no arc goes down. Then all the nodes of a cycle tie. The ranks come
 * from Kahn's algorithm, or if there is a cycle from Kosaraju's, but only the test at the end is
 * relied on.
 */
final class Ranks {
  private static final int STEPS_PER_ITEM = 6;

  /** A node's neighbours lie between its start and the next node's. */
  private record Adjacency(int[] starts, int[] neighbours) {
    static Adjacency of(int nodes, IntArrayList from, IntArrayList to) {
      int[] starts = new int[nodes + 1];
      from.forEach(node -> starts[node]++);
      for (int node = 0; node < nodes; node++) {
        starts[node + 1] += starts[node];
      }
      int[] neighbours = new int[from.size()];
      for (int arc = 0; arc < neighbours.length; arc++) {
        neighbours[--starts[from.getInt(arc)]] = to.getInt(arc);
      }
      return new Adjacency(starts, neighbours);
    }
  }

  private Ranks() {}

  static int[] of(int nodes, IntArrayList tails, IntArrayList heads, Meter meter) {
    meter.charge(STEPS_PER_ITEM * ((long) nodes + tails.size()));
    int[] ranks = new int[nodes];
    Adjacency forward = Adjacency.of(nodes, tails, heads);
    if (!sortTopologically(forward, ranks)) {
      int[] finished = search(IntStream.range(0, nodes).toArray(), forward, ranks);
      search(finished, Adjacency.of(nodes, heads, tails), ranks);
    }
    for (int arc = 0; arc < tails.size(); arc++) {
      if (ranks[tails.getInt(arc)] > ranks[heads.getInt(arc)]) {
        throw new IllegalStateException("the checker's own ranks go down along an arc");
      }
    }
    return ranks;
  }

  /** False if a cycle leaves some nodes without a rank. */
  private static boolean sortTopologically(Adjacency graph, int[] ranks) {
    int[] awaited = new int[ranks.length];
    for (int node : graph.neighbours) {
      awaited[node]++;
    }
    IntArrayList sorted =
        IntArrayList.toList(IntStream.range(0, ranks.length).filter(node -> awaited[node] == 0));
    for (int rank = 0; rank < sorted.size(); rank++) {
      int node = sorted.getInt(rank);
      ranks[node] = rank;
      for (int at = graph.starts[node]; at < graph.starts[node + 1]; at++) {
        if (--awaited[graph.neighbours[at]] == 0) {
          sorted.add(graph.neighbours[at]);
        }
      }
    }
    return sorted.size() == ranks.length;
  }

  /**
   * Searches depth first from each root in turn, and returns the nodes, the last to be left first.
   *
   * @param trees gets, by node, the place of the root from which it was found
   */
  private static int[] search(int[] roots, Adjacency graph, int[] trees) {
    int[] starts = graph.starts;
    int[] neighbours = graph.neighbours;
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
