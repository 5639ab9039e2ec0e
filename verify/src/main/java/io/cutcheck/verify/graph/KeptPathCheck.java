package io.cutcheck.verify.graph;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Span;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.CutInterval;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Looks for a cut at which {@code any(not reaches(a, b, G) and ... for ...)} is true, in the hope
 * that there is none. For each binding it finds a path at the least of its cuts. That path is there
 * until one of its edges dies, so only the cuts that have such a death need another.
 */
final class KeptPathCheck {
  private final TimedEdges edges;
  private final Chains leaving;
  private final int knownNodes;
  private final CheckScope.EventOrdering ordering;
  private final Meter meter;

  /** The events whose pasts make a cut that lacks a path, once one is known. */
  private IntList counterexample;

  /**
   * @param ends yields the two ends of the graph's path, for each binding that meets the other
   *     conditions
   */
  record Shape(Expr.Aggregate ends, Tabular.Graph graph) {
    /** Nothing, if the predicate is written otherwise. */
    static Optional<Shape> of(Expr predicate) {
      if (predicate
              instanceof
              Expr.Aggregate(Expr.Fold fold, Expr body, List<Expr.Clause> clauses, Span span)
          && fold == Expr.Fold.ANY) {
        List<Expr> conjuncts = body instanceof Expr.And ? body.children() : List.of(body);
        for (Expr conjunct : conjuncts) {
          if (conjunct instanceof Expr.Not(Tabular.Graph graph, _) && graph.ends().isPresent()) {
            var ends =
                new Expr.Aggregate(
                    fold,
                    graph.ends().get(),
                    CheckScope.restricted(
                        clauses, conjuncts.stream().filter(it -> it != conjunct).toList()),
                    span);
            return Optional.of(new Shape(ends, graph))
                .filter(
                    _ ->
                        CheckScope.isJoinable(ends)
                            && graph.generators().stream().allMatch(CheckScope::isJoinable));
          }
        }
      }
      return Optional.empty();
    }
  }

  private KeptPathCheck(Tabular.Graph graph, CheckScope scope) {
    this.edges = new TimedEdges(graph, scope);
    this.knownNodes = edges.nodes.count();
    this.leaving = Chains.of(knownNodes, edges.tails);
    this.ordering = scope.ordering();
    this.meter = scope.meter();
  }

  static Optional<int[]> trueCut(Shape shape, CheckScope scope) {
    KeptPathCheck check = new KeptPathCheck(shape.graph, scope);
    List<Tabular.NodeExpr> ends = ((Tabular.Row) shape.ends.body()).nodes();
    scope
        .joins()
        .list(
            shape.ends,
            CutInterval.whole(scope.order()),
            scope.meter(),
            row ->
                check.cover(
                    check.edges.nodes.of(ends.getFirst(), row.values, row.areText, 0),
                    check.edges.nodes.of(
                        ends.getLast(), row.values, row.areText, ends.getFirst().values().size()),
                    row.needed,
                    row.excluded));
    return Optional.ofNullable(check.counterexample).map(scope::leastCutWith);
  }

  /** Covers the cuts that have the first events, and lack the second. */
  private void cover(int from, int to, IntList needed, IntList excluded) {
    if (counterexample != null || excluded.intStream().anyMatch(event -> isInPast(event, needed))) {
      return;
    }
    if (needed.size() > CheckerLimits.LONGEST_PATH / 4) {
      throw new CheckerLimitReached("the graph's paths change too often for the checker");
    }
    Optional<IntList> deaths = deathsOnAPath(from, to, needed);
    if (deaths.isEmpty()) {
      counterexample = new IntArrayList(needed);
      return;
    }
    IntList lacking = new IntArrayList(excluded);
    for (int death : deaths.get()) {
      IntList having = new IntArrayList(needed);
      having.add(death);
      cover(from, to, having, lacking);
      lacking.add(death);
    }
  }

  /** Of a path at the least cut with these events, breadth first. */
  private Optional<IntList> deathsOnAPath(int from, int to, IntList needed) {
    Map<Integer, IntList> reached = new HashMap<>(Map.of(from, IntList.of()));
    Deque<Integer> waiting = new ArrayDeque<>(List.of(from));
    while (!waiting.isEmpty()) {
      int node = waiting.remove();
      for (int edge = node < knownNodes ? leaving.first(node) : Chains.END;
          edge != Chains.END;
          edge = leaving.after(edge)) {
        int birth = edges.births.getInt(edge);
        int death = edges.deaths.getInt(edge);
        meter.charge(1);
        if ((death == TimedEdges.NEVER || !isInPast(death, needed))
            && (birth == TimedEdges.NEVER || isInPast(birth, needed))) {
          IntList deaths = new IntArrayList(reached.get(node));
          meter.charge(20L + deaths.size());
          if (death != TimedEdges.NEVER) {
            deaths.add(death);
          }
          if (edges.heads.getInt(edge) == to) {
            return Optional.of(deaths);
          }
          if (reached.putIfAbsent(edges.heads.getInt(edge), deaths) == null) {
            waiting.add(edges.heads.getInt(edge));
          }
        }
      }
    }
    return Optional.empty();
  }

  private boolean isInPast(int event, IntList others) {
    for (int at = 0; at < others.size(); at++) {
      if (ordering.isNoLater(event, others.getInt(at))) {
        return true;
      }
    }
    return false;
  }
}
