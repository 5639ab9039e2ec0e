package io.cutcheck.verify.ground;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Clause;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.StateRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Finds where an expression uses names that it does not bind. */
final class NameUses {
  private NameUses() {}

  /** A name, and the innermost expression that uses it. */
  record Use(String name, Expr reader) {}

  static List<String> of(Expr expr) {
    return uses(expr).stream().map(Use::name).distinct().toList();
  }

  static List<Use> uses(Expr expr) {
    List<Use> uses = new ArrayList<>();
    if (expr instanceof Expr.Aggregate aggregate) {
      uses.addAll(uses(aggregate.body()));
      for (Clause clause : aggregate.clauses().reversed()) {
        clause.filter().ifPresent(filter -> uses.addAll(uses(filter)));
        uses.removeIf(use -> clause.domain().binds(use.name()));
        source(clause.domain()).ifPresent(name -> uses.add(new Use(name, expr)));
      }
      return uses;
    }
    switch (expr) {
      case Expr.FieldOf it -> uses.add(new Use(it.message(), it));
      case Expr.EnvelopeOf it -> uses.add(new Use(it.message(), it));
      case Expr.KeyName it -> uses.add(new Use(it.name(), it));
      case Expr.SameMessage it ->
          uses.addAll(List.of(new Use(it.left(), it), new Use(it.right(), it)));
      default -> {}
    }
    for (StateRef state : expr.states()) {
      state.boundName().ifPresent(name -> uses.add(new Use(name, expr)));
    }
    expr.children().forEach(child -> uses.addAll(uses(child)));
    return uses;
  }

  /** The name that a domain's members depend on. */
  static Optional<String> source(Domain domain) {
    return domain.source().flatMap(StateRef::boundName);
  }
}
