package io.cutcheck.detect.graph;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Query;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Span;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.query.proof.Derivation;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Decides a predicate that has a {@code cycle} or a {@code reaches}. Each graph that stands alone
 * is first asked whether it is ever true ({@link CycleFinder}), and gives way to {@code false} if
 * not. If that leaves no graph, the usual rules take over. Otherwise they are asked about {@link
 * GraphBounds}: a stronger predicate for a witness, and a weaker one for a refutation. What stays
 * open is searched.
 */
public final class GraphSolver {
  private static final String METHOD = "cycle";
  private static final String SUMMARY =
      "cycle lists each edge with the cuts that have it, and looks for a cycle among those that"
          + " share a cut";

  private final GraphContext context;
  private final EventOrder order;
  private final Query query;
  private final Map<Tabular.Graph, EdgeList> listed = new IdentityHashMap<>();
  private final List<Span> neverTrue = new ArrayList<>();
  private final List<FoundPath> found = new ArrayList<>();

  /** Some edges that share a cut, and make a graph true. */
  private record FoundPath(Tabular.Graph graph, EdgeList all, IntList edges) {}

  private GraphSolver(Query query, GraphContext context) {
    this.context = context;
    this.order = context.order();
    this.query = query;
  }

  /** The query may also have no graph. A witness or a schedule has a skew's ticks. */
  public static Decision decide(Query query, GraphContext context) {
    if (!query.predicate().hasTabularForm() && !hasGuards(query)) {
      return context.plain().apply(query);
    }
    try {
      GraphSolver solver = new GraphSolver(query, context);
      return solver.behindGuards().orElseGet(solver::decide);
    } catch (OutOfSteps | TooManyRows e) {
      return context.incomplete(METHOD, e);
    }
  }

  /** The method, for {@code explain}. */
  public static String summary() {
    return SUMMARY.replaceFirst(" ", ": ");
  }

  /**
   * Whether it is {@code possibly a and b and (c or d)}, where only the alternatives have graphs,
   * or each of them is about the end and the first guard has alternatives too.
   */
  public static boolean hasGuards(Query query) {
    return query.modality() == Modality.POSSIBLY
        && query.predicate() instanceof Expr.And(List<Expr> operands, _)
        && operands.size() > 1
        && operands.getLast() instanceof Expr.Or last
        && operands.stream().limit(operands.size() - 1).noneMatch(Expr::hasTabularForm)
        && (last.hasTabularForm()
            || operands.getFirst() instanceof Expr.Or
                && Lists.all(last.operands(), GraphSolver::isAboutTheEnd));
  }

  private static boolean isAboutTheEnd(Expr expr) {
    return expr instanceof Expr.And and && Lists.any(and.operands(), Expr.Ended.class::isInstance);
  }

  /** A guard that is never true spares all the alternatives, and otherwise they are asked alone. */
  private Optional<Decision> behindGuards() {
    if (!hasGuards(query)) {
      return Optional.empty();
    }
    List<Expr> operands = query.predicate().children();
    Expr alternatives = operands.getLast();
    List<Conclusion> guards = new ArrayList<>();
    while (guards.size() < operands.size() - 1) {
      guards.add(plan(operands.get(guards.size())));
      if (guards.getLast() instanceof Conclusion.Refuted(Derivation steps)) {
        return Optional.of(
            new Decision.NeverHeld(
                "guard",
                "all cuts: one operand of its \"and\" is never true",
                new Derivation.FalseOperand(guards.size() - 1, steps)));
      }
    }
    // A witness among the plain ones spares listing the graphs of the others.
    List<Expr> plain = Lists.filter(alternatives.children(), it -> !it.hasTabularForm());
    if (alternatives.hasTabularForm()) {
      for (Expr alternative : plain) {
        if (plan(alternative) instanceof Conclusion.Witness it) {
          return withGuards(
              new Decision.Held("guard", it.cut(), Optional.empty(), it.tuple()), operands, guards);
        }
      }
    }
    return switch (decide(query.asking(Modality.POSSIBLY, alternatives), context)) {
      case Decision.NeverHeld it ->
          Optional.of(
              new Decision.NeverHeld(
                  it.method(),
                  it.coverage(),
                  new Derivation.FalseOperand(guards.size(), it.refutation())));
      case Decision.Held it -> withGuards(it, operands, guards);
      case Decision it -> Optional.of(it);
    };
  }

  private Optional<Decision> withGuards(
      Decision.Held held, List<Expr> operands, List<Conclusion> guards) {
    List<Binding> rows = new ArrayList<>(held.tuple());
    for (int at = 0; at < guards.size(); at++) {
      if (guards.get(at) instanceof Conclusion.Witness it
          && Arrays.equals(it.cut(), held.witness())) {
        rows.addAll(it.tuple());
      } else if (!isTrueAt(held.witness(), operands.get(at), context.meter())) {
        return Optional.empty();
      }
    }
    return Optional.of(new Decision.Held(held.method(), held.witness(), Optional.empty(), rows));
  }

  private Decision decide() {
    Expr predicate =
        query.predicate() instanceof Expr.Or or
            ? or.mapChildren(it -> isFalseWhateverItsGraphs(it) ? it : withoutFalseGraphs(it))
            : withoutFalseGraphs(query.predicate());
    if (!predicate.hasTabularForm()) {
      return named(context.plain().apply(query.asking(query.modality(), predicate)));
    }
    Optional<Decision> quick =
        query.modality() == Modality.POSSIBLY ? witness(predicate) : atAnEnd(predicate);
    return named(
        quick
            .or(() -> refutation(predicate))
            .orElseGet(
                () ->
                    context.search(
                        meter ->
                            LatticeWalk.decide(
                                query.modality(),
                                order,
                                GraphsAtCut.evaluator(context, listed, meter).atAnyCut(predicate),
                                meter))));
  }

  /**
   * Such an alternative's edges may be far too many to list, and {@link #refutation} needs none.
   */
  private boolean isFalseWhateverItsGraphs(Expr alternative) {
    return alternative instanceof Expr.And
        && alternative.hasTabularForm()
        && plan(GraphBounds.bound(alternative, true)) instanceof Conclusion.Refuted;
  }

  /** The graphs that stay are the same objects as those in {@link #listed}. */
  private Expr withoutFalseGraphs(Expr expr) {
    Expr rebuilt = expr.mapChildren(this::withoutFalseGraphs);
    return rebuilt instanceof Tabular.Graph graph && graph.hasOwnEdges() && isNeverTrue(graph)
        ? new Expr.BooleanLiteral(false, graph.span())
        : rebuilt;
  }

  /** False also if finding out took too much. Half of the steps are left for the other methods. */
  private boolean isNeverTrue(Tabular.Graph graph) {
    boolean isAll = graph.span().equals(query.predicate().span());
    Meter meter = context.meter().share(context.meter().remaining() / (isAll ? 1 : 2));
    try {
      EdgeList edges = EdgeList.of(graph, context, meter).orElse(null);
      if (edges == null) {
        return false;
      }
      if (!graph.standsAlone()) {
        listed.put(graph, edges);
        return false;
      }
      int through =
          graph
              .ends()
              .map(
                  ends ->
                      edges.closePath(
                          edges.nodes.ofLiterals(ends.nodes().getFirst()),
                          edges.nodes.ofLiterals(ends.nodes().getLast())))
              .orElse(CycleFinder.ANY);
      listed.put(graph, edges);
      Optional<IntList> cycle = CycleFinder.find(edges, through, context, meter);
      cycle.ifPresentOrElse(
          it -> found.add(new FoundPath(graph, edges, it)), () -> neverTrue.add(graph.span()));
      return cycle.isEmpty();
    } catch (OutOfSteps | TooManyRows e) {
      if (isAll && query.modality() == Modality.POSSIBLY) {
        throw e;
      }
      return false;
    }
  }

  private Optional<Decision> witness(Expr predicate) {
    for (FoundPath path : found) {
      List<Binding> rows = path.all.bindingsOf(path.edges);
      if (predicate == path.graph) {
        return Optional.of(
            new Decision.Held(
                METHOD,
                order.leastCutWith(path.edges.intStream().map(path.all.ons::getInt).toArray()),
                Optional.empty(),
                rows));
      }
      Expr rest =
          GraphBounds.bound(
              GraphBounds.assuming(predicate, List.of(path.graph.span()), true), false);
      if (plan(new Expr.And(List.of(cutsOf(path), rest), predicate.span()))
          instanceof Conclusion.Witness it) {
        return Optional.of(
            new Decision.Held(
                METHOD,
                it.cut(),
                Optional.empty(),
                Stream.concat(it.tuple().stream(), rows.stream()).toList()));
      }
    }
    if (MissingPathFinder.Demand.of(predicate).orElse(null)
            instanceof MissingPathFinder.Demand demand
        && listed.containsKey(demand.graph())
        && !demand.graph().standsAlone()) {
      try {
        return MissingPathFinder.decide(
            demand,
            listed.get(demand.graph()),
            context,
            context.meter().share(context.meter().remaining() / 2));
      } catch (OutOfSteps | TooManyRows _) {
        return Optional.empty();
      }
    }
    if (isAboutTheEnd(predicate)) {
      return Optional.of(
          isTrueAt(order.greatest(), predicate, context.meter())
              ? new Decision.Held("ends", order.greatest())
              : new Decision.NeverHeld(
                  "ends",
                  "all cuts: it is about the full cut, and is false there",
                  new Derivation.Searched(0)));
    }
    return Optional.empty();
  }

  /** The condition that a cut has all the edges. */
  private Expr cutsOf(FoundPath path) {
    Span span = path.graph.span();
    List<Expr> limits = new ArrayList<>(List.of(new Expr.BooleanLiteral(true, span)));
    path.edges
        .intStream()
        .map(path.all.ons::getInt)
        .filter(on -> on >= 0)
        .forEach(on -> limits.add(limit(Relation.AT_LEAST, on, span)));
    path.edges
        .intStream()
        .map(path.all.offs::getInt)
        .filter(off -> off >= 0)
        .forEach(off -> limits.add(limit(Relation.LESS, off, span)));
    return new Expr.And(limits, span);
  }

  private Expr limit(Relation relation, int event, Span span) {
    var process =
        new Expr.StateRef.Named(
            context.trace().processNames().get(order.events().processOf(event)), span);
    return new Expr.Comparison(
        relation,
        new Expr.StateProperty(process, Expr.Property.SEQ, span),
        new Expr.IntegerLiteral(order.events().numberOf(event), span),
        span);
  }

  private Optional<Decision> atAnEnd(Expr predicate) {
    for (int[] end : List.of(order.least(), order.greatest())) {
      if (isTrueAt(end, predicate, context.meter())) {
        List<Binding> rows =
            found.stream().flatMap(it -> it.all.bindingsOf(it.edges).stream()).toList();
        return Optional.of(
            new Decision.Held("ends", end, Optional.of(Derivation.END_OF_RUN), rows));
      }
    }
    return Optional.empty();
  }

  private boolean isTrueAt(int[] cut, Expr predicate, Meter meter) {
    return GraphsAtCut.evaluator(context, listed, meter).atAnyCut(predicate).test(cut);
  }

  private Optional<Decision> refutation(Expr predicate) {
    if (!(plan(GraphBounds.bound(predicate, true))
        instanceof Conclusion.Refuted(Derivation steps))) {
      return Optional.empty();
    }
    return Optional.of(
        query.modality() == Modality.POSSIBLY
            ? new Decision.NeverHeld(
                "weaken", "all cuts: it is false whatever its graphs are", steps)
            : new Decision.Avoidable("weaken", order::schedule, Optional.of(steps)));
  }

  private Conclusion plan(Expr predicate) {
    Meter meter = context.meter().share(context.meter().remaining() / 4);
    return context.planner().plan(query.asking(Modality.POSSIBLY, predicate), meter).conclusion();
  }

  /** The decision with the step that takes the false graphs out. */
  private Decision named(Decision decision) {
    UnaryOperator<Derivation> step = rest -> new Derivation.NoPath(List.copyOf(neverTrue), rest);
    boolean isAll = neverTrue.contains(query.predicate().span());
    String method =
        isAll || decision.method().equals(METHOD) ? METHOD : METHOD + "+" + decision.method();
    return switch (decision) {
      case Decision.Held it ->
          new Decision.Held(method, it.witness(), it.derivation().map(step), it.tuple());
      case Decision.NeverHeld it ->
          new Decision.NeverHeld(
              method,
              isAll
                  ? "all cuts: " + SUMMARY
                  : it.coverage() + (neverTrue.isEmpty() ? "" : "; " + SUMMARY),
              step.apply(it.refutation()));
      case Decision.Avoidable it ->
          new Decision.Avoidable(method, it.schedule(), it.derivation().map(step));
      case Decision.Incomplete it ->
          new Decision.Incomplete(method, it.coverage(), it.suggestedBudget());
    };
  }
}
