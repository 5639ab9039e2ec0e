package io.cutcheck.verify.graph;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Tabular;
import io.cutcheck.verify.join.YieldedRow;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.witness.NodeNumbers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;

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

  private final CheckScope scope;
  private final HappenedBefore order;

  TimedEdges(Tabular.Graph graph, CheckScope scope) {
    this.scope = scope;
    order = scope.order();
    nodes = new NodeNumbers(scope.run());
    for (Expr.Aggregate generator : graph.generators()) {
      Tabular.NodeExpr tail = ((Tabular.Row) generator.body()).nodes().getFirst();
      Tabular.NodeExpr head = ((Tabular.Row) generator.body()).nodes().getLast();
      int width = tail.values().size();
      if (BeforeProduct.of(generator).orElse(null) instanceof BeforeProduct product
          && rows(product.tails()) * rows(product.heads()) > order.first(order.processes())) {
        addAsPaths(product, tail, head);
      } else {
        list(
            generator,
            row -> add(nodeOf(tail, row, 0), nodeOf(head, row, width), row.needed, row.excluded));
      }
    }
  }

  private int nodeOf(Tabular.NodeExpr shape, YieldedRow row, int column) {
    return nodes.of(shape, row.values, row.areText, column);
  }

  private void list(Expr.Aggregate generator, Consumer<YieldedRow> action) {
    scope.joins().list(generator, CutInterval.whole(order), scope.meter(), action);
  }

  private double rows(Expr.Aggregate generator) {
    long[] rows = new long[1];
    list(generator, _ -> rows[0]++);
    return rows[0];
  }

  /**
   * Puts a copy of the run's order between the tails and the heads, with a spare node for the
   * start, each event and each tick. A tail then reaches a head through it exactly if the product
   * has that edge.
   */
  private void addAsPaths(BeforeProduct product, Tabular.NodeExpr tail, Tabular.NodeExpr head) {
    int events = scope.run().events();
    int all = order.first(order.processes());
    int zero = nodes.spare() + 1;
    IntList always = IntList.of();
    for (int event = 0; event < all; event++) {
      int node = nodes.spare();
      forEachJustBefore(event, earlier -> add(zero + earlier, node, always, always));
      int tick = event < events ? events + order.firstTickAfter(event) - 1 : all;
      if (tick < all) {
        add(node, zero + tick, always, always);
      }
    }
    CheckScope.RowTimes times = scope.times();
    ToIntFunction<YieldedRow> eventOf =
        row -> Math.max(-1, times.at(row.values, row.values.length - 2));
    list(
        product.tails(),
        row -> add(nodeOf(tail, row, 0), zero + eventOf.applyAsInt(row), row.needed, row.excluded));
    list(
        product.heads(),
        row ->
            forEachJustBefore(
                eventOf.applyAsInt(row),
                earlier -> add(zero + earlier, nodeOf(head, row, 0), row.needed, row.excluded)));
  }

  /** The start is -1, and the ticks follow the events. */
  private void forEachJustBefore(int event, IntConsumer action) {
    Run run = scope.run();
    if (event >= 0) {
      action.accept(order.number(event) == 1 ? -1 : event - 1);
    }
    if (event >= 0 && event < run.events()) {
      int[] receipts = run.firstReceipts();
      scope.meter().charge(8 + 4L * (receipts[event + 1] - receipts[event]));
      for (int slot = receipts[event]; slot < receipts[event + 1]; slot++) {
        action.accept(run.sendsReceived()[slot]);
      }
      if (order.lastTickBefore(event) > 0) {
        action.accept(run.events() + order.lastTickBefore(event) - 1);
      }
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
