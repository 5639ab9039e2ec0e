package io.cutcheck.detect.induction;

import io.cutcheck.detect.search.program.NodeOperator;
import io.cutcheck.detect.search.program.ProgramNodes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The uses of a node that is compared with many numbers, as an offset is with those of a log's
 * records. The comparisons are sorted, so that a move finds the few that it passes.
 */
final class Watermark {
  /** The uses that are no comparison with a number. */
  final IntArrayList otherUses = new IntArrayList(1);

  private final int[] comparisons;
  private final long[] thresholds;

  Watermark(CellGraph graph, int node) {
    ProgramNodes nodes = graph.nodes;
    IntArrayList users = new IntArrayList();
    LongArrayList numbers = new LongArrayList();
    for (int use = nodes.firstUse(node); use < nodes.firstUse(node + 1); use++) {
      int user = nodes.user(use);
      boolean compares = nodes.op(user).isComparison();
      int other = compares ? nodes.operand(user, nodes.operand(user, 0) == node ? 1 : 0) : node;
      if (nodes.op(other) == NodeOperator.INPUT && graph.cell(other) == null) {
        users.add(user);
        numbers.add(nodes.constant(other));
      } else {
        otherUses.add(use);
      }
    }
    int[] sorted = new int[users.size()];
    Arrays.setAll(sorted, at -> at);
    IntArrays.mergeSort(sorted, (a, b) -> Long.compare(numbers.getLong(a), numbers.getLong(b)));
    comparisons = Arrays.stream(sorted).map(users::getInt).toArray();
    thresholds = Arrays.stream(sorted).mapToLong(numbers::getLong).toArray();
  }

  /** Visits the comparisons with the numbers from {@code low} to {@code high}. */
  void forEachComparison(long low, long high, IntConsumer visitor) {
    int at = 0;
    for (int end = thresholds.length; at < end; ) {
      int middle = (at + end) >>> 1;
      if (thresholds[middle] < low) {
        at = middle + 1;
      } else {
        end = middle;
      }
    }
    for (; at < thresholds.length && thresholds[at] <= high; at++) {
      visitor.accept(comparisons[at]);
    }
  }
}
