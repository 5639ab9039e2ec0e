package io.cutcheck.query;

import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.StateRef;
import java.util.List;

/** Tells the predicates on which the order between processes has no bearing. */
public final class SingleState {
  private SingleState() {}

  /** Whether it asks only if some process is ever in a certain state. */
  public static boolean decides(Expr predicate) {
    Expr.Fold some = predicate instanceof Expr.Not ? Expr.Fold.ALL : Expr.Fold.ANY;
    Expr inner = predicate instanceof Expr.Not not ? not.operand() : predicate;
    List<Expr> parts =
        inner instanceof Expr.Aggregate it
                && it.fold() == some
                && it.clauses().size() == 1
                && (it.domain() instanceof Domain.Processes
                    || it.domain() instanceof Domain.EventStates)
            ? inner.descendants().skip(1).toList()
            : predicate.descendants().toList();
    return parts.stream()
            .noneMatch(
                it ->
                    it instanceof Expr.Aggregate || it instanceof Expr.Ended || readsPositions(it))
        && parts.stream()
                .flatMap(it -> it.states().stream())
                .map(it -> it instanceof StateRef.Named named ? named.process() : it)
                .distinct()
                .count()
            <= 1;
  }

  public static boolean readsPositions(Expr expr) {
    return expr instanceof Expr.Before
        || expr instanceof Expr.StateProperty it && it.property() != Expr.Property.LABEL
        || expr.states().stream().anyMatch(StateRef.Previous.class::isInstance);
  }
}
