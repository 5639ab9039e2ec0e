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

  /** By node, a number for its strongly connected component (Tarjan 1972), without recursion. */
  int[] components() {
    int[] low = new int[nodes];
    int[] number = new int[nodes];
    int[] component = new int[nodes];
    int[] next = leaving.starts().clone();
    Arrays.fill(component, -1);
    IntArrayList unplaced = new IntArrayList();
    IntArrayList path = new IntArrayList();
    for (int root = 0, count = 0; root < nodes; root++) {
      if (number[root] == 0) {
        path.push(root);
      }
      while (!path.isEmpty()) {
        int node = path.topInt();
        if (number[node] == 0) {
          number[node] = ++count;
          low[node] = count;
          unplaced.push(node);
        }
        if (next[node] == leaving.end(node)) {
          path.popInt();
          while (low[node] == number[node] && component[node] < 0) {
            component[unplaced.popInt()] = node;
          }
          continue;
        }
        int head = heads[leaving.member(next[node])];
        if (number[head] == 0) {
          path.push(head);
        } else {
          low[node] = component[head] < 0 ? Math.min(low[node], low[head]) : low[node];
          next[node]++;
        }
      }
    }
    return component;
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
