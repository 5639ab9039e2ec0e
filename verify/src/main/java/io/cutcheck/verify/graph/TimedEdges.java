package io.cutcheck.verify.graph;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Tabular;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.witness.NodeNumbers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * The edges that a graph has at any cut. Each is there from its {@code birth}, an event, until its
 * {@code death}. A row that depends on more events is a chain through spare nodes. Edges share a
 * cut exactly if no death among them is in the past of a birth among them: the union of the births'
 * pasts is then such a cut.
 */
final class TimedEdges {
  /** Born from the start, or never dying. */
  static final int NEVER = -1;

  final NodeNumbers nodes;
  final IntArrayList tails = new IntArrayList();
  final IntArrayList heads = new IntArrayList();
  final IntArrayList births = new IntArrayList();
  final IntArrayList deaths = new IntArrayList();

  TimedEdges(Tabular.Graph graph, CheckScope scope) {
    nodes = new NodeNumbers(scope.run());
    for (Expr.Aggregate generator : graph.generators()) {
      List<Tabular.NodeExpr> ends = ((Tabular.Row) generator.body()).nodes();
      scope
          .joins()
          .list(
              generator,
              CutInterval.whole(scope.order()),
              scope.meter(),
              row ->
                  add(
                      nodes.of(ends.getFirst(), row.values, row.areText, 0),
                      nodes.of(
                          ends.getLast(), row.values, row.areText, ends.getFirst().values().size()),
                      row.needed,
                      row.excluded));
    }
  }

  /** Returns the last edge of the chain. */
  int add(int tail, int head, IntList needed, IntList excluded) {
    int length = Math.max(1, Math.max(needed.size(), excluded.size()));
    for (int at = 0; at < length; at++) {
      tails.add(at == 0 ? tail : heads.topInt());
      heads.add(at == length - 1 ? head : nodes.spare());
      births.add(at < needed.size() ? needed.getInt(at) : NEVER);
      deaths.add(at < excluded.size() ? excluded.getInt(at) : NEVER);
    }
    if (count() > CheckerLimits.MOST_ROWS) {
      throw new CheckerLimitReached("the graph has too many edges for the checker");
    }
    return count() - 1;
  }

  int count() {
    return tails.size();
  }
}
