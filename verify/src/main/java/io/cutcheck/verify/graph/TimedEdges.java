package io.cutcheck.verify.graph;

import io.cutcheck.query.Expr;
import io.cutcheck.query.GraphNode;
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
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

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

  /**
   * By generator: the node of event 0 in its copy of the order, or {@link #NEVER} if it has none.
   */
  private final IntArrayList zeros = new IntArrayList();

  /** While only the ends of edges are taken down. */
  private boolean isSketch;

  /** Null, or else by node a rank in which both ends of an edge must tie for it to be kept. */
  private int[] levels;

  TimedEdges(Tabular.Graph graph, CheckScope scope) {
    this(scope);
    addAll(graph);
  }

  private TimedEdges(CheckScope scope) {
    this.scope = scope;
    order = scope.order();
    nodes = new NodeNumbers(scope.run());
  }

  /**
   * Those that may be on a cycle, with one more edge from the end of a {@code reaches} to its
   * start. Where names are only for what stays, most graphs have no cycle at all, so it first ranks
   * the bare ends of all edges.
   */
  static TimedEdges onCycles(Tabular.Graph graph, CheckScope scope) {
    TimedEdges edges = new TimedEdges(scope);
    boolean hasTies = true;
    if (graph.generators().stream()
        .flatMap(it -> it.clauses().stream())
        .map(Expr.Clause::domain)
        .noneMatch(TimedEdges::comesAndGoes)) {
      edges.isSketch = true;
      edges.addAll(graph);
      edges.close(graph);
      hasTies = edges.level();
    }
    if (hasTies) {
      edges.addAll(graph);
    }
    edges.levels = null;
    edges.close(graph);
    return edges;
  }

  private static boolean comesAndGoes(Expr.Domain domain) {
    return domain instanceof Expr.Domain.Processes
        || domain instanceof Expr.Domain.ProcessPairs
        || domain instanceof Expr.Domain.MessageSet it && it.stage() == Expr.MessageStage.IN_FLIGHT;
  }

  /** Ends the sketch, and returns whether the ends of some edge tie. */
  private boolean level() {
    levels = Ranks.of(nodes.count(), tails, heads, scope.meter());
    boolean hasTies =
        IntStream.range(0, count())
            .anyMatch(edge -> levels[tails.getInt(edge)] == levels[heads.getInt(edge)]);
    isSketch = false;
    for (IntArrayList ends : List.of(tails, heads)) {
      ends.clear();
      ends.trim();
    }
    return hasTies;
  }

  private void close(Tabular.Graph graph) {
    graph
        .ends()
        .ifPresent(
            ends ->
                add(
                    nodeOf(ends.nodes().getLast()),
                    nodeOf(ends.nodes().getFirst()),
                    IntList.of(),
                    IntList.of()));
  }

  private int nodeOf(Tabular.NodeExpr literals) {
    return nodes.of(
        new GraphNode(
            literals.values().stream()
                .map(
                    it ->
                        it instanceof Expr.StringLiteral text
                            ? text.value()
                            : Long.toString(((Expr.IntegerLiteral) it).value()))
                .toList(),
            literals.isTuple()));
  }

  private void addAll(Tabular.Graph graph) {
    EventRows local = new EventRows(scope.run());
    for (int at = 0; at < graph.generators().size(); at++) {
      Expr.Aggregate generator = graph.generators().get(at);
      Tabular.NodeExpr tail = ((Tabular.Row) generator.body()).nodes().getFirst();
      Tabular.NodeExpr head = ((Tabular.Row) generator.body()).nodes().getLast();
      int width = tail.values().size();
      Optional<BeforeProduct> product = BeforeProduct.of(generator);
      if (at == zeros.size()) {
        zeros.add(product.filter(this::isLarge).isPresent() ? newCopy() : NEVER);
      }
      if (zeros.getInt(at) != NEVER) {
        addAsPaths(product.orElseThrow(), zeros.getInt(at), tail, head);
      } else if (isSketch && local.takes(generator)) {
        local.add(
            generator,
            (row, types, _, _) ->
                add(
                    nodes.of(tail, row, types, 0),
                    nodes.of(head, row, types, width),
                    IntList.of(),
                    IntList.of()));
      } else {
        list(
            generator,
            row -> add(nodeOf(tail, row, 0), nodeOf(head, row, width), row.needed, row.excluded));
      }
    }
    local.list(scope.meter());
  }

  private int nodeOf(Tabular.NodeExpr shape, YieldedRow row, int column) {
    return nodes.of(shape, row.values, row.areText, column);
  }

  private void list(Expr.Aggregate generator, Consumer<YieldedRow> action) {
    scope.joins().list(generator, CutInterval.whole(order), scope.meter(), action);
  }

  private boolean isLarge(BeforeProduct product) {
    return rows(product.tails()) * rows(product.heads()) > order.first(order.processes());
  }

  /** A spare node for the start, each event and each tick. Returns that of event 0. */
  private int newCopy() {
    int zero = nodes.spare() + 1;
    for (int event = 0; event < order.first(order.processes()); event++) {
      nodes.spare();
    }
    return zero;
  }

  private double rows(Expr.Aggregate generator) {
    long[] rows = new long[1];
    list(generator, _ -> rows[0]++);
    return rows[0];
  }

  /**
   * Puts a copy of the run's order between the tails and the heads. A tail then reaches a head
   * through it exactly if the product has that edge.
   */
  private void addAsPaths(
      BeforeProduct product, int zero, Tabular.NodeExpr tail, Tabular.NodeExpr head) {
    int events = scope.run().events();
    int all = order.first(order.processes());
    IntList always = IntList.of();
    for (int event = 0; event < all; event++) {
      int node = zero + event;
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

  private void add(int tail, int head, IntList needed, IntList excluded) {
    if (isSketch) {
      tails.add(tail);
      heads.add(head);
    } else if (levels == null || levels[tail] == levels[head]) {
      addChain(tail, head, needed, excluded);
    }
    if (count() > (isSketch ? CheckerLimits.SKETCHED_EDGES : CheckerLimits.MOST_ROWS)) {
      throw new CheckerLimitReached("the graph has too many edges for the checker");
    }
  }

  private void addChain(int tail, int head, IntList needed, IntList excluded) {
    int length = Math.max(1, Math.max(needed.size(), excluded.size()));
    for (int at = 0; at < length; at++) {
      tails.add(at == 0 ? tail : heads.topInt());
      heads.add(at == length - 1 ? head : nodes.spare());
      births.add(at < needed.size() ? needed.getInt(at) : NEVER);
      deaths.add(at < excluded.size() ? excluded.getInt(at) : NEVER);
    }
  }

  int count() {
    return tails.size();
  }
}
