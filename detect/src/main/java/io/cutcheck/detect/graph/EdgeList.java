package io.cutcheck.detect.graph;

import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.detect.join.scan.RowCursor;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongBinaryOperator;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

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
  private final GraphContext context;
  private final Meter meter;
  private final List<Expr.Aggregate> generators = new ArrayList<>();

  /** The generators that are the later part of {@link CausalPairs}. */
  private final BitSet continuing = new BitSet();

  /**
   * By edge, a place in {@link #members} that has its generator's number and then its binding; or
   * -1.
   */
  private final IntArrayList origins = new IntArrayList();

  private final IntArrayList members = new IntArrayList();
  private final IntArrayList needed = new IntArrayList();
  private final IntArrayList excluded = new IntArrayList();

  private EdgeList(GraphContext context, Meter meter) {
    this.context = context;
    this.meter = meter;
    this.events = context.trace().events();
    this.nodes = new NodeTable(new StringCodes(context.trace()));
  }

  /** The graph must have its own edges. Nothing, if the join can't list them. */
  static Optional<EdgeList> of(Tabular.Graph graph, GraphContext context, Meter meter) {
    EdgeList edges = new EdgeList(context, meter);
    return Optional.of(edges).filter(_ -> graph.generators().stream().allMatch(edges::addAll));
  }

  int size() {
    return tails.size();
  }

  private boolean addAll(Expr.Aggregate generator) {
    // A few pairs are better listed, since the search for a cycle pays for each edge on its path.
    if (CausalPairs.of(generator).orElse(null) instanceof CausalPairs pairs
        && count(pairs.earlier()) * count(pairs.later()) > events.count()) {
      return addThroughEvents(pairs);
    }
    generators.add(generator);
    return list(generator, row -> addRow(row, nodeOf(row, 0), nodeOf(row, 1)));
  }

  /** Each event gets a node, after one for the start. */
  private boolean addThroughEvents(CausalPairs pairs) {
    int base = nodes.fresh(events.count() + 1) + 1;
    meter.charge(4L * (events.count() + context.order().needs().count()));
    IntStream.range(0, events.count())
        .forEach(
            event ->
                forEachCause(
                    event, cause -> add(base + cause, base + event, NO_EVENT, NO_EVENT, -1)));
    LongBinaryOperator states = context.times(nodes.codes());
    ToIntFunction<RowCursor> eventOf =
        row -> {
          int column = shape().nodes().getFirst().values().size();
          return Math.max(
              NO_EVENT, (int) states.applyAsLong(row.value(column), row.value(column + 1)));
        };
    generators.add(pairs.earlier());
    if (!list(
        pairs.earlier(), row -> addRow(row, nodeOf(row, 0), base + eventOf.applyAsInt(row)))) {
      return false;
    }
    continuing.set(generators.size());
    generators.add(pairs.later());
    return list(
        pairs.later(),
        row ->
            forEachCause(
                eventOf.applyAsInt(row), cause -> addRow(row, base + cause, nodeOf(row, 0))));
  }

  /** What is directly before an event. The start is {@link #NO_EVENT}. */
  private void forEachCause(int event, IntConsumer action) {
    if (event != NO_EVENT) {
      action.accept(events.numberOf(event) == 1 ? NO_EVENT : event - 1);
      Edges needs = context.order().needs();
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        action.accept(needs.target(edge));
      }
    }
  }

  private double count(Expr.Aggregate generator) {
    long[] count = {0};
    return list(generator, _ -> count[0]++) ? count[0] : 0;
  }

  private boolean list(Expr.Aggregate generator, Consumer<RowCursor> action) {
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

  /** Of the generator that is being listed. */
  private Tabular.Row shape() {
    return (Tabular.Row) generators.getLast().body();
  }

  private int nodeOf(RowCursor row, int end) {
    List<Tabular.NodeExpr> ends = shape().nodes();
    return nodes.of(ends.get(end), row, end == 0 ? 0 : ends.get(0).values().size());
  }

  private void addRow(RowCursor row, int start, int head) {
    row.limits(events, needed, excluded);
    int origin = members.size();
    members.add(generators.size() - 1);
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
    if (!rows.isEmpty() && continuing.get(members.getInt(rows.getFirst()))) {
      Collections.rotate(rows, 1);
    }
    List<Binding> all = new ArrayList<>();
    int start = 0;
    for (int origin : rows) {
      int generator = members.getInt(origin);
      start = continuing.get(generator) ? start : all.size();
      all.addAll(bindings(generators.get(generator).clauses(), members.elements(), origin + 1));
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
