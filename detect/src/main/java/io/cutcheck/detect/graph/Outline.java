package io.cutcheck.detect.graph;

import io.cutcheck.detect.join.scan.RowCursor;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The strongly connected components of all the edges that a graph ever has. An edge takes a fifth
 * of the memory here that it does in an {@link EdgeList}, since it says neither when it is there
 * nor why. A {@code reaches} gets one more edge, from its end to its start.
 */
record Outline(int[] components, boolean hasCycle) {
  private static final int STEPS_PER_ITEM = 8;

  private static final class Arcs implements GraphRows.EdgeVisitor {
    final IntArrayList tails = new IntArrayList();
    final IntArrayList heads = new IntArrayList();

    @Override
    public void ofOrder(int tail, int head) {
      if (tails.size() == EngineLimits.OUTLINED_EDGES) {
        throw new TooManyRows("its graph has too many edges");
      }
      tails.add(tail);
      heads.add(head);
    }

    @Override
    public void ofRow(int generator, RowCursor row, int tail, int head) {
      ofOrder(tail, head);
    }
  }

  /** Nothing, if the join can't list the rows. */
  static Optional<Outline> of(GraphRows rows, Meter meter) {
    Arcs arcs = new Arcs();
    if (!rows.listEnds(arcs)) {
      return Optional.empty();
    }
    rows.ends().ifPresent(ends -> arcs.ofOrder(ends[1], ends[0]));
    int count = arcs.tails.size();
    int[] tails = arcs.tails.elements();
    int[] heads = arcs.heads.elements();
    meter.charge((long) STEPS_PER_ITEM * (count + rows.nodes.size()));
    int[] components = new Digraph(rows.nodes.size(), count, tails, heads, _ -> true).components();
    return Optional.of(
        new Outline(
            components,
            IntStream.range(0, count)
                .anyMatch(arc -> components[tails[arc]] == components[heads[arc]])));
  }

  boolean mayBeOnCycle(int tail, int head) {
    return components[tail] == components[head];
  }
}
