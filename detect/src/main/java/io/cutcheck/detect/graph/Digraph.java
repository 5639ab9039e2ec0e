package io.cutcheck.detect.graph;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Some of a list of numbered arcs, as a directed graph. All its methods take linear time. */
final class Digraph {
  private final int nodes;
  private final int[] tails;
  private final int[] heads;
  private final Buckets leaving;

  /** It has those of the first so many arcs that pass the test. */
  Digraph(int nodes, int arcs, int[] tails, int[] heads, IntPredicate isPresent) {
    this.nodes = nodes;
    this.tails = tails;
    this.heads = heads;
    this.leaving = Buckets.of(arcs, nodes, arc -> isPresent.test(arc) ? tails[arc] : -1);
  }

  Buckets leaving() {
    return leaving;
  }

  int head(int arc) {
    return heads[arc];
  }

  /** Its nodes and arcs. */
  long size() {
    return (long) nodes + leaving.members().length;
  }

  /**
   * By node, a number for its strongly connected component (Tarjan 1972), without recursion. As in
   * Pearce's variant, one array has all that is known of a node, so an arc costs one miss of the
   * cache.
   */
  int[] components() {
    int[] targets = new int[leaving.members().length];
    Arrays.setAll(targets, place -> heads[leaving.member(place)]);
    // 0 until it is seen; then the least height in unplaced that it reaches; then its component.
    int[] low = withoutSources(targets);
    int[] unplaced = new int[nodes + 1];
    int[] path = new int[nodes];
    int[] places = new int[nodes];
    for (int root = 0, height = 0; root < nodes; root++) {
      path[0] = root;
      for (int top = low[root] == 0 ? 0 : -1; top >= 0; ) {
        int node = path[top];
        if (low[node] == 0) {
          unplaced[++height] = node;
          low[node] = height;
          places[top] = leaving.start(node);
        }
        int place = places[top];
        int end = leaving.end(node);
        for (; place < end && low[targets[place]] != 0; place++) {
          low[node] = Math.min(low[node], low[targets[place]]);
        }
        if (place < end) {
          places[top] = place;
          path[++top] = targets[place];
          continue;
        }
        top--;
        for (int least = low[node]; height >= least && unplaced[least] == node; height--) {
          low[unplaced[height]] = Integer.MAX_VALUE - node;
        }
      }
    }
    Arrays.setAll(low, node -> Integer.MAX_VALUE - low[node]);
    return low;
  }

  /**
   * Makes a component of each node that no cycle leads to, by taking sources away (Kahn 1962). That
   * is often every node, and a queue's misses of the cache overlap where a search's don't.
   */
  private int[] withoutSources(int[] targets) {
    int[] entering = new int[nodes];
    for (int target : targets) {
      entering[target]++;
    }
    int[] queue = new int[nodes + 1];
    int queued = 0;
    for (int node = 0; node < nodes; node++) {
      queue[queued] = node;
      queued += entering[node] - 1 >>> 31;
    }
    int[] low = new int[nodes];
    for (int at = 0; at < queued; at++) {
      int node = queue[at];
      low[node] = Integer.MAX_VALUE - node;
      for (int place = leaving.start(node), end = leaving.end(node); place < end; place++) {
        queue[queued] = targets[place];
        queued += --entering[targets[place]] - 1 >>> 31;
      }
    }
    return low;
  }

  /** The arcs of a cycle, which is the shortest through one of its nodes. */
  Optional<IntList> cycle() {
    int[] component = components();
    return IntStream.of(leaving.members())
        .filter(arc -> component[tails[arc]] == component[heads[arc]])
        .limit(1)
        .mapToObj(arc -> path(tails[arc], tails[arc]).orElseThrow())
        .findFirst();
  }

  /** The arcs of a shortest path that has at least one. */
  Optional<IntList> path(int from, int to) {
    Int2IntOpenHashMap reachedBy = new Int2IntOpenHashMap();
    IntArrayList queue = IntArrayList.of(from);
    for (int at = 0; at < queue.size() && !reachedBy.containsKey(to); at++) {
      for (int place = leaving.start(queue.getInt(at));
          place < leaving.end(queue.getInt(at));
          place++) {
        int arc = leaving.member(place);
        if (!reachedBy.containsKey(heads[arc])) {
          reachedBy.put(heads[arc], arc);
          queue.add(heads[arc]);
        }
      }
    }
    if (!reachedBy.containsKey(to)) {
      return Optional.empty();
    }
    IntArrayList arcs = IntArrayList.of(reachedBy.get(to));
    while (tails[arcs.topInt()] != from) {
      arcs.add(reachedBy.get(tails[arcs.topInt()]));
    }
    IntArrays.reverse(arcs.elements(), 0, arcs.size());
    return Optional.of(arcs);
  }
}
