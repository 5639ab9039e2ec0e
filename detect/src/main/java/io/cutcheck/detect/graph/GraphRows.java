package io.cutcheck.detect.graph;

import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.detect.join.scan.RowCursor;
import io.cutcheck.detect.loops.EventScan;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongBinaryOperator;

/**
 * Lists the edges that a graph has at any cut, as often as asked, and with the same nodes each
 * time. {@link CausalPairs} lead through the run's order, in which each event gets a node.
 */
final class GraphRows {
  /** Is shown the edges. */
  interface EdgeVisitor {
    /** One that every cut has. */
    void ofOrder(int tail, int head);

    void ofRow(int generator, RowCursor row, int tail, int head);
  }

  private enum Role {
    WHOLE,
    INTO_ORDER,
    OUT_OF_ORDER
  }

  /**
   * {@code base} is the node of event 0, if it leads into the order or out. The start's is before.
   */
  private record Generator(Expr.Aggregate rows, Role role, int base) {}

  private static final int STEPS_PER_NODE = 4;

  final NodeTable nodes;

  private final Tabular.Graph graph;
  private final GraphContext context;
  private final Events events;
  private final Meter meter;
  private final LongBinaryOperator states;
  private final List<Generator> generators = new ArrayList<>();

  GraphRows(Tabular.Graph graph, GraphContext context, Meter meter) {
    this.graph = graph;
    this.context = context;
    this.meter = meter;
    this.events = context.trace().events();
    this.nodes = new NodeTable(new StringCodes(context.trace()));
    this.states = context.times(nodes.codes());
    graph.generators().forEach(this::add);
  }

  private void add(Expr.Aggregate generator) {
    // A few pairs are better listed, since the search for a cycle pays for each edge on its path.
    if (CausalPairs.of(generator).orElse(null) instanceof CausalPairs pairs
        && count(pairs.earlier()) * count(pairs.later()) > events.count()) {
      int base = nodes.fresh(events.count() + 1) + 1;
      generators.add(new Generator(pairs.earlier(), Role.INTO_ORDER, base));
      generators.add(new Generator(pairs.later(), Role.OUT_OF_ORDER, base));
    } else {
      generators.add(new Generator(generator, Role.WHOLE, 0));
    }
  }

  private double count(Expr.Aggregate generator) {
    long[] count = {0};
    return rowsOf(generator, _ -> count[0]++) ? count[0] : 0;
  }

  Expr.Aggregate generator(int number) {
    return generators.get(number).rows;
  }

  /** Whether it is the later part of {@link CausalPairs}. */
  boolean continues(int generator) {
    return generators.get(generator).role == Role.OUT_OF_ORDER;
  }

  /**
   * Whether no name is for what comes and goes, so that a cycle of any edges is likely to be real.
   */
  boolean mostlyLast() {
    return Lists.none(
        Lists.flatMap(graph.generators(), Expr.Aggregate::clauses),
        clause ->
            clause.domain() instanceof Expr.Domain.Processes
                || clause.domain() instanceof Expr.Domain.ProcessPairs
                || clause.domain() instanceof Expr.Domain.MessageSet it
                    && it.stage() == Expr.MessageStage.IN_FLIGHT);
  }

  /** The two nodes of a {@code reaches} that stands alone. */
  Optional<int[]> ends() {
    return graph.ends().map(row -> row.nodes().stream().mapToInt(nodes::ofLiterals).toArray());
  }

  /** False if the join can't list them all. */
  boolean list(EdgeVisitor visitor) {
    for (int number = 0; number < generators.size(); number++) {
      if (!list(number, visitor)) {
        return false;
      }
    }
    return true;
  }

  /** The same, for a visitor that needs only the ends of each edge. It may get no row with them. */
  boolean listEnds(EdgeVisitor visitor) {
    EventScan scan = new EventScan(context.trace(), nodes.codes());
    for (int number = 0; number < generators.size(); number++) {
      Generator generator = generators.get(number);
      if (!(generator.role == Role.WHOLE && scan.add(number, generator.rows)
          || list(number, visitor))) {
        return false;
      }
    }
    int[] tails = new int[EventScan.MOST_ROWS];
    int[] heads = new int[EventScan.MOST_ROWS];
    scan.run(
        meter,
        rows -> {
          meter.charge((long) STEPS_PER_NODE * rows.values.length * rows.count);
          List<Tabular.NodeExpr> ends = ((Tabular.Row) generator(rows.generator).body()).nodes();
          nodes.of(ends.getFirst(), rows, 0, tails);
          nodes.of(ends.getLast(), rows, ends.getFirst().values().size(), heads);
          for (int row = 0; row < rows.count; row++) {
            visitor.ofOrder(tails[row], heads[row]);
          }
        });
    return true;
  }

  private boolean list(int number, EdgeVisitor visitor) {
    Generator generator = generators.get(number);
    List<Tabular.NodeExpr> ends = ((Tabular.Row) generator.rows.body()).nodes();
    Tabular.NodeExpr first = ends.getFirst();
    int width = first.values().size();
    int base = generator.base;
    if (generator.role == Role.INTO_ORDER) {
      listOrder(base, visitor);
    }
    return rowsOf(
        generator.rows,
        row -> {
          int node = nodes.of(first, row, 0);
          switch (generator.role) {
            case WHOLE -> visitor.ofRow(number, row, node, nodes.of(ends.getLast(), row, width));
            case INTO_ORDER -> visitor.ofRow(number, row, node, base + eventOf(row, width));
            case OUT_OF_ORDER ->
                forEachCause(
                    eventOf(row, width), cause -> visitor.ofRow(number, row, base + cause, node));
          }
        });
  }

  private void listOrder(int base, EdgeVisitor visitor) {
    meter.charge(4L * (events.count() + context.order().needs().count()));
    for (int event = 0; event < events.count(); event++) {
      int head = base + event;
      forEachCause(event, cause -> visitor.ofOrder(base + cause, head));
    }
  }

  private int eventOf(RowCursor row, int column) {
    return Math.max(
        EdgeList.NO_EVENT, (int) states.applyAsLong(row.value(column), row.value(column + 1)));
  }

  /** What is directly before an event. The start is {@link EdgeList#NO_EVENT}. */
  private void forEachCause(int event, IntConsumer action) {
    if (event != EdgeList.NO_EVENT) {
      action.accept(events.numberOf(event) == 1 ? EdgeList.NO_EVENT : event - 1);
      Edges needs = context.order().needs();
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        action.accept(needs.target(edge));
      }
    }
  }

  private boolean rowsOf(Expr.Aggregate generator, Consumer<RowCursor> action) {
    EventOrder order = context.order();
    List<Expr> columns = ((Tabular.Row) generator.body()).columns();
    return context
        .joins()
        .list(
            generator.clauses(),
            columns,
            order.least(),
            order.greatest(),
            nodes.codes(),
            meter,
            action);
  }
}
