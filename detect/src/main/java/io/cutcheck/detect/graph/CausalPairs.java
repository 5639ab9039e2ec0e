package io.cutcheck.detect.graph;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.UnboundNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A generator of edges whose two ends are tied by nothing but {@code before(a, b)}, as two
 * generators of a node and a state. Its edges, which are quadratic, are the paths from the first
 * state to the second through the run's own order.
 */
record CausalPairs(Expr.Aggregate earlier, Expr.Aggregate later) {
  static Optional<CausalPairs> of(Expr.Aggregate generator) {
    List<Expr> conjuncts =
        generator.clauses().stream()
            .flatMap(it -> it.filter().stream())
            .flatMap(CausalPairs::conjuncts)
            .toList();
    return conjuncts.stream()
        .filter(Expr.Before.class::isInstance)
        .flatMap(
            tie ->
                split(
                    generator,
                    (Expr.Before) tie,
                    conjuncts.stream().filter(it -> !it.equals(tie)).toList())
                    .stream())
        .findFirst();
  }

  private static Stream<Expr> conjuncts(Expr expr) {
    return expr instanceof Expr.And and
        ? and.operands().stream().flatMap(CausalPairs::conjuncts)
        : Stream.of(expr);
  }

  private static Optional<CausalPairs> split(
      Expr.Aggregate generator, Expr.Before tie, List<Expr> others) {
    Tabular.Row edge = (Tabular.Row) generator.body();
    Expr tail = end(edge, edge.nodes().getFirst(), tie.earlier());
    Expr head = end(edge, edge.nodes().getLast(), tie.later());
    List<Set<String>> ties = new ArrayList<>(others.stream().map(UnboundNames::of).toList());
    for (Expr.Clause clause : generator.clauses()) {
      ties.add(new HashSet<>(clause.domain().names()));
      clause.domain().source().flatMap(Expr.StateRef::boundName).ifPresent(ties.getLast()::add);
    }
    Set<String> ofTail = UnboundNames.of(tail);
    Predicate<Set<String>> isTied = names -> !Collections.disjoint(names, ofTail);
    for (int known = 0; known < ofTail.size(); ) {
      known = ofTail.size();
      ties.stream().filter(isTied).forEach(ofTail::addAll);
    }
    return isTied.test(UnboundNames.of(head))
        ? Optional.empty()
        : part(generator, tail, others, isTied)
            .flatMap(
                first ->
                    part(generator, head, others, isTied.negate())
                        .map(second -> new CausalPairs(first, second)));
  }

  private static Expr end(Tabular.Row edge, Tabular.NodeExpr node, Expr.StateRef state) {
    return new Tabular.Row(edge.kind(), List.of(node), List.of(), List.of(state), edge.span());
  }

  private static Optional<Expr.Aggregate> part(
      Expr.Aggregate whole, Expr row, List<Expr> conjuncts, Predicate<Set<String>> belongs) {
    List<Expr.Clause> clauses =
        whole.clauses().stream()
            .filter(it -> belongs.test(Set.copyOf(it.domain().names())))
            .map(it -> new Expr.Clause(it.domain(), Optional.empty()))
            .toList();
    List<Expr> own = conjuncts.stream().filter(it -> belongs.test(UnboundNames.of(it))).toList();
    return clauses.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Expr.Aggregate(whole.fold(), row, Filters.added(clauses, own), whole.span()));
  }
}
