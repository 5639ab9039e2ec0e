package io.cutcheck.query;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the names that an expression reads and does not bind. */
public final class UnboundNames {
  private UnboundNames() {}

  /** A new set. */
  public static Set<String> of(Expr expr) {
    Set<String> names = new HashSet<>();
    if (expr instanceof Expr.Aggregate aggregate) {
      names.addAll(of(aggregate.body()));
      for (Expr.Clause clause : aggregate.clauses().reversed()) {
        clause.filter().ifPresent(filter -> names.addAll(of(filter)));
        clause.domain().names().forEach(names::remove);
        clause.domain().source().flatMap(Expr.StateRef::boundName).ifPresent(names::add);
      }
      return names;
    }
    expr.states().forEach(state -> state.boundName().ifPresent(names::add));
    switch (expr) {
      case Expr.FieldOf it -> names.add(it.message());
      case Expr.EnvelopeOf it -> names.add(it.message());
      case Expr.KeyName it -> names.add(it.name());
      case Expr.SameMessage it -> names.addAll(List.of(it.left(), it.right()));
      default -> expr.children().forEach(child -> names.addAll(of(child)));
    }
    return names;
  }
}
