package io.cutcheck.detect.graph;

import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.detect.join.scan.RowCursor;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Trace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * All the edges that a graph has at any cut. Each is there at the cuts that have one event, its
 * {@code on}, and lack another, its {@code off}. A row that depends on more events than that is a
 * chain of edges through nodes of its own.
 */
final class EdgeList {
  /** As an {@code on}, from the start; as an {@code off}, never. */
  static final int NO_EVENT = -1;

  final NodeTable nodes;
  final IntArrayList tails = new IntArrayList();
  final IntArrayList heads = new IntArrayList();
  final IntArrayList ons = new IntArrayList();
  final IntArrayList offs = new IntArrayList();

  private final Events events;
  private final List<Expr.Aggregate> generators;

  /**
   * By edge, a place in {@link #members} that has its generator's number and then its binding; or
   * -1.
   */
  private final IntArrayList origins = new IntArrayList();

  private final IntArrayList members = new IntArrayList();
  private final IntArrayList needed = new IntArrayList();
  private final IntArrayList excluded = new IntArrayList();

  private EdgeList(Trace trace, List<Expr.Aggregate> generators) {
    this.events = trace.events();
    this.generators = generators;
    this.nodes = new NodeTable(new StringCodes(trace));
  }

  /** The graph must have its own edges. Nothing, if the join can't list them. */
  static Optional<EdgeList> of(Tabular.Graph graph, GraphContext context, Meter meter) {
    EdgeList edges = new EdgeList(context.trace(), graph.generators());
    EventOrder order = context.order();
    for (int at = 0; at < graph.generators().size(); at++) {
      int number = at;
      Expr.Aggregate generator = graph.generators().get(at);
      Tabular.Row shape = (Tabular.Row) generator.body();
      if (!context
          .joins()
          .list(
              generator.clauses(),
              shape.columns(),
              order.least(),
              order.greatest(),
              edges.nodes.codes(),
              meter,
              row -> edges.add(number, shape, row))) {
        return Optional.empty();
      }
    }
    return Optional.of(edges);
  }

  int size() {
    return tails.size();
  }

  private void add(int generator, Tabular.Row shape, RowCursor row) {
    row.limits(events, needed, excluded);
    int origin = members.size();
    members.add(generator);
    row.addMembers(members);
    int tail = nodes.of(shape.nodes().getFirst(), row, 0);
    int head = nodes.of(shape.nodes().getLast(), row, shape.nodes().getFirst().values().size());
    int links = Math.max(1, Math.max(needed.size(), excluded.size()));
    for (int link = 0; link < links; link++) {
      int next = link == links - 1 ? head : nodes.fresh();
      add(
          tail,
          next,
          link < needed.size() ? needed.getInt(link) : NO_EVENT,
          link < excluded.size() ? excluded.getInt(link) : NO_EVENT,
          origin);
      tail = next;
    }
  }

  private int add(int tail, int head, int on, int off, int origin) {
    if (size() == EngineLimits.GENERATED_ROWS) {
      throw new TooManyRows("its graph has too many edges");
    }
    tails.add(tail);
    heads.add(head);
    ons.add(on);
    offs.add(off);
    origins.add(origin);
    return size() - 1;
  }

  /**
   * Adds an edge that is on a cycle exactly where one node reaches the other, and returns it. It
   * joins copies of the two, so the original nodes reach each other as before, once it is left out.
   */
  int closePath(int from, int to) {
    int source = nodes.fresh();
    int sink = nodes.fresh();
    for (int edge = 0, count = size(); edge < count; edge++) {
      int tail = tails.getInt(edge);
      int head = heads.getInt(edge);
      if (tail == from || head == to) {
        add(
            tail == from ? source : tail,
            head == to ? sink : head,
            ons.getInt(edge),
            offs.getInt(edge),
            origins.getInt(edge));
      }
    }
    return add(sink, source, NO_EVENT, NO_EVENT, -1);
  }

  Digraph where(IntPredicate isPresent) {
    return new Digraph(nodes.size(), size(), tails.elements(), heads.elements(), isPresent);
  }

  boolean isIn(int edge, int[] cut) {
    int on = ons.getInt(edge);
    int off = offs.getInt(edge);
    return (on == NO_EVENT || events.isIn(on, cut)) && (off == NO_EVENT || !events.isIn(off, cut));
  }

  /**
   * What the names stand for in each of the rows that these edges come from, one row after another.
   */
  List<Binding> bindingsOf(IntList edges) {
    return edges
        .intStream()
        .map(origins::getInt)
        .filter(origin -> origin >= 0)
        .distinct()
        .boxed()
        .flatMap(
            origin ->
                bindings(
                    generators.get(members.getInt(origin)).clauses(),
                    members.elements(),
                    origin + 1)
                    .stream())
        .toList();
  }

  /** Reads what {@link RowCursor#addMembers} wrote. */
  static List<Binding> bindings(List<Expr.Clause> clauses, int[] members, int start) {
    List<Binding> bindings = new ArrayList<>();
    for (Expr.Clause clause : clauses) {
      for (String name : clause.domain().names()) {
        int at = start + 2 * bindings.size();
        bindings.add(new Binding(clause.domain().span(), name, members[at], members[at + 1]));
      }
    }
    return bindings;
  }
}
