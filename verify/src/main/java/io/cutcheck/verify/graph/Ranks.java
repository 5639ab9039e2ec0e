package io.cutcheck.verify.graph;

import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Ranks a graph's nodes so that no arc goes down. Then all the nodes of a cycle tie. The ranks come
 * from Kosaraju's algorithm, but only the test at the end is relied on.
 */
final class Ranks {
  private static final int STEPS_PER_ITEM = 6;

  private Ranks() {}

  static int[] of(int nodes, IntList tails, IntList heads, Meter meter) {
    meter.charge(STEPS_PER_ITEM * ((long) nodes + tails.size()));
    IntArrayList finished = byFinishingTime(nodes, Chains.of(nodes, tails), heads);
    Chains entering = Chains.of(nodes, heads);
    int[] ranks = new int[nodes];
    IntArrayList work = new IntArrayList();
    for (int rank = 1; !finished.isEmpty(); rank++) {
      for (work.push(finished.popInt()); !work.isEmpty(); ) {
        int node = work.popInt();
        if (ranks[node] == 0) {
          ranks[node] = rank;
          for (int arc = entering.first(node); arc != Chains.END; arc = entering.after(arc)) {
            work.push(tails.getInt(arc));
          }
        }
      }
    }
    for (int arc = 0; arc < tails.size(); arc++) {
      if (ranks[tails.getInt(arc)] > ranks[heads.getInt(arc)]) {
        throw new IllegalStateException("the checker's own ranks go down along an arc");
      }
    }
    return ranks;
  }

  private static IntArrayList byFinishingTime(int nodes, Chains leaving, IntList heads) {
    IntArrayList finished = new IntArrayList(nodes);
    BitSet entered = new BitSet();
    // A complement stands for leaving that node.
    IntArrayList work = IntArrayList.toList(IntStream.range(0, nodes));
    while (!work.isEmpty()) {
      int node = work.popInt();
      if (node < 0) {
        finished.add(~node);
      } else if (!entered.get(node)) {
        entered.set(node);
        work.push(~node);
        for (int arc = leaving.first(node); arc != Chains.END; arc = leaving.after(arc)) {
          work.push(heads.getInt(arc));
        }
      }
    }
    return finished;
  }
}
