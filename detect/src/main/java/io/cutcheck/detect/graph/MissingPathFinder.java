package io.cutcheck.detect.graph;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.join.scan.RowCursor;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Reachability;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Decides {@code possibly any(not reaches(a, b, G) and ... for ...)}, as in "a victim is on no
 * cycle". The join lists each pair of ends with the cuts that ask for it. If the least of those
 * cuts has a path, only a cut with the end of one of its edges can lack one, so those ends are
 * tried in turn. Where a path lasts, as a deadlock does, that is one search of the graph for each
 * pair.
 */
final class MissingPathFinder {
  private static final int LONGEST_SEARCH = 500;

  private final EdgeList edges;
  private final Buckets leaving;
  private final Events events;
  private final Reachability order;
  private final Meter meter;

  // The cuts in hand have all of the first events, and none of the second.
  private final IntArrayList needed = new IntArrayList();
  private final IntArrayList excluded = new IntArrayList();

  /**
   * @param graph its edges are its own; its ends may read the names of the clauses, which have all
   *     other conditions as filters
   */
  record Demand(List<Expr.Clause> clauses, Tabular.Graph graph) {
    /** Nothing, if the predicate has another shape. */
    static Optional<Demand> of(Expr predicate) {
      if (!(predicate instanceof Expr.Aggregate any && any.fold() == Expr.Fold.ANY)) {
        return Optional.empty();
      }
      List<Expr> conjuncts =
          new ArrayList<>(
              any.body() instanceof Expr.And and ? and.operands() : List.of(any.body()));
      Expr first = conjuncts.stream().filter(Expr::hasTabularForm).findFirst().orElse(null);
      if (!(first instanceof Expr.Not(Tabular.Graph graph, _)
          && graph.ends().isPresent()
          && graph.hasOwnEdges())) {
        return Optional.empty();
      }
      conjuncts.remove(first);
      return Optional.of(new Demand(Filters.added(any.clauses(), conjuncts), graph));
    }
  }

  private MissingPathFinder(EdgeList edges, GraphContext context, Meter meter) {
    this.edges = edges;
    this.meter = meter;
    this.leaving = edges.where(_ -> true).leaving();
    this.events = context.order().events();
    this.order = context.reachability(meter);
  }

  /** Nothing, if the join can't list the pairs. The edges are all of the graph's. */
  static Optional<Decision> decide(
      Demand demand, EdgeList edges, GraphContext context, Meter meter) {
    MissingPathFinder finder = new MissingPathFinder(edges, context, meter);
    Tabular.Row ends = demand.graph.ends().orElseThrow();
    EventOrder run = context.order();
    List<int[]> witnesses = new ArrayList<>();
    boolean isListed =
        context
            .joins()
            .list(
                demand.clauses,
                ends.columns(),
                run.least(),
                run.greatest(),
                edges.nodes.codes(),
                meter,
                row -> {
                  if (witnesses.isEmpty() && finder.lacksPath(ends, row)) {
                    witnesses.add(run.leastCutWith(finder.needed.toIntArray()));
                  }
                });
    if (!witnesses.isEmpty()) {
      return Optional.of(new Decision.Held("path", witnesses.getFirst()));
    }
    return Optional.<Decision>of(
            new Decision.NeverHeld(
                "path",
                "all cuts: path finds one for each pair of ends, and another wherever one of its"
                    + " edges can go",
                new Derivation.PathKept()))
        .filter(_ -> isListed);
  }

  private boolean lacksPath(Tabular.Row ends, RowCursor row) {
    row.limits(events, needed, excluded);
    int from = edges.nodes.of(ends.nodes().getFirst(), row, 0);
    int to = edges.nodes.of(ends.nodes().getLast(), row, ends.nodes().getFirst().values().size());
    return excluded.intStream().noneMatch(this::isInLeastCut) && lacksPath(from, to);
  }

  /** If so, the least cut with the needed events does. */
  private boolean lacksPath(int from, int to) {
    if (needed.size() > LONGEST_SEARCH) {
      throw new TooManyRows("its paths change too often");
    }
    IntList offs = offsOfAPath(from, to);
    int limits = excluded.size();
    for (int off : offs == null ? IntList.of() : offs) {
      if (excluded.intStream().noneMatch(limit -> isNoLater(limit, off))) {
        needed.push(off);
        if (lacksPath(from, to)) {
          return true;
        }
        excluded.push(needed.popInt());
      }
    }
    excluded.size(limits);
    return offs == null;
  }

  /** The events that end the edges of a path at the least cut; null if that has none. */
  private IntList offsOfAPath(int from, int to) {
    Int2IntOpenHashMap reachedBy = new Int2IntOpenHashMap();
    IntArrayList queue = IntArrayList.of(from);
    for (int at = 0; at < queue.size() && !reachedBy.containsKey(to); at++) {
      int node = queue.getInt(at);
      for (int edge : node < leaving.starts().length - 1 ? leaving.of(node) : new int[0]) {
        int off = edges.offs.getInt(edge);
        if (isInLeastCut(edges.ons.getInt(edge))
            && (off == EdgeList.NO_EVENT || !isInLeastCut(off))
            && !reachedBy.containsKey(edges.heads.getInt(edge))) {
          reachedBy.put(edges.heads.getInt(edge), edge);
          queue.add(edges.heads.getInt(edge));
        }
      }
    }
    if (!reachedBy.containsKey(to)) {
      return null;
    }
    IntArrayList offs = new IntArrayList();
    int node = to;
    do {
      offs.add(edges.offs.getInt(reachedBy.get(node)));
      node = edges.tails.getInt(reachedBy.get(node));
    } while (node != from);
    offs.removeIf(off -> off == EdgeList.NO_EVENT);
    return offs;
  }

  private boolean isInLeastCut(int event) {
    boolean isIn = event == EdgeList.NO_EVENT;
    for (int at = 0; at < needed.size() && !isIn; at++) {
      isIn = isNoLater(event, needed.getInt(at));
    }
    return isIn;
  }

  private boolean isNoLater(int event, int other) {
    meter.charge(2);
    return GraphContext.isNoLater(order, events, event, other);
  }
}
