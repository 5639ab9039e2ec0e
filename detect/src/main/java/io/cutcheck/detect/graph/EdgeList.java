package io.cutcheck.detect.graph;

import io.cutcheck.detect.join.scan.RowCursor;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * All the edges that a graph has at any cut. Each is there at the cuts that have one event, its
 * {@code on}, and lack another, its {@code off}. A row that depends on more events than that is a
 * chain of edges through nodes of its own.
 */
final class EdgeList implements GraphRows.EdgeVisitor {
  /** As an {@code on}, from the start; as an {@code off}, never. */
  static final int NO_EVENT = -1;

  final NodeTable nodes;
  final IntArrayList tails = new IntArrayList();
  final IntArrayList heads = new IntArrayList();
  final IntArrayList ons = new IntArrayList();
  final IntArrayList offs = new IntArrayList();

  private final Events events;
  private final GraphRows source;

  /**
   * By edge, a place in {@link #members} that has its generator's number and then its binding; or
   * -1.
   */
  private final IntArrayList origins = new IntArrayList();

  private final IntArrayList members = new IntArrayList();
  private final IntArrayList needed = new IntArrayList();
  private final IntArrayList excluded = new IntArrayList();

  /** Null if all edges are kept. */
  private Outline outline;

  private EdgeList(GraphRows source, GraphContext context) {
    this.source = source;
    this.events = context.trace().events();
    this.nodes = source.nodes;
  }

  /**
   * The graph must have its own edges. Nothing, if the join can't list them. Of one that stands
   * alone, edges that are on no cycle or path may be left out.
   */
  static Optional<EdgeList> of(Tabular.Graph graph, GraphContext context, Meter meter) {
    GraphRows rows = new GraphRows(graph, context, meter);
    EdgeList edges = new EdgeList(rows, context);
    if (graph.standsAlone() && rows.mostlyLast()) {
      Outline outline = Outline.of(rows, meter).orElse(null);
      if (outline == null) {
        return Optional.empty();
      }
      if (!outline.hasCycle()) {
        return Optional.of(edges);
      }
      edges.outline = outline;
    }
    return Optional.of(edges).filter(_ -> rows.list(edges));
  }

  int size() {
    return tails.size();
  }

  @Override
  public void ofOrder(int tail, int head) {
    if (outline == null || outline.mayBeOnCycle(tail, head)) {
      add(tail, head, NO_EVENT, NO_EVENT, -1);
    }
  }

  @Override
  public void ofRow(int generator, RowCursor row, int tail, int head) {
    if (outline == null || outline.mayBeOnCycle(tail, head)) {
      addRow(generator, row, tail, head);
    }
  }

  private void addRow(int generator, RowCursor row, int start, int head) {
    row.limits(events, needed, excluded);
    int origin = members.size();
    members.add(generator);
    row.addMembers(members);
    int tail = start;
    int links = Math.max(1, Math.max(needed.size(), excluded.size()));
    for (int link = 0; link < links; link++) {
      int next = link == links - 1 ? head : nodes.fresh(1);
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
    int source = nodes.fresh(1);
    int sink = nodes.fresh(1);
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
    List<Integer> rows =
        new ArrayList<>(
            edges
                .intStream()
                .map(origins::getInt)
                .filter(it -> it >= 0)
                .distinct()
                .boxed()
                .toList());
    if (!rows.isEmpty() && source.continues(members.getInt(rows.getFirst()))) {
      Collections.rotate(rows, 1);
    }
    List<Binding> all = new ArrayList<>();
    int start = 0;
    for (int origin : rows) {
      int generator = members.getInt(origin);
      start = source.continues(generator) ? start : all.size();
      all.addAll(bindings(source.generator(generator).clauses(), members.elements(), origin + 1));
      all.subList(start, all.size()).sort(Comparator.comparingInt(it -> it.domain().start()));
    }
    return all;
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
