package io.cutcheck.verify.ground;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Clause;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.StateRef;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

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

  /**
   * The largest parts of an expression that use only its free names and have no aggregate. It
   * depends on those names through these parts alone. Nothing, if there is no such list.
   */
  static List<Expr> inputs(Expr expr) {
    List<Expr> inputs = new ArrayList<>();
    return addInputs(expr, Set.of(), inputs) ? inputs : List.of();
  }

  private static boolean addInputs(Expr expr, Set<String> inner, List<Expr> inputs) {
    if (expr instanceof Expr.Aggregate aggregate) {
      Set<String> bound = new HashSet<>(inner);
      for (Clause clause : aggregate.clauses()) {
        boolean hasInnerSource = source(clause.domain()).stream().allMatch(bound::contains);
        bound.addAll(clause.domain().names());
        if (!hasInnerSource
            || !clause.filter().stream().allMatch(it -> addInputs(it, bound, inputs))) {
          return false;
        }
      }
      return addInputs(aggregate.body(), bound, inputs);
    }
    List<Use> uses = uses(expr);
    if (!uses.isEmpty()
        && !hasAggregate(expr)
        && uses.stream().noneMatch(use -> inner.contains(use.name()))) {
      return inputs.add(expr);
    }
    return uses.stream().allMatch(use -> use.reader() != expr || inner.contains(use.name()))
        && expr.children().stream().allMatch(child -> addInputs(child, inner, inputs));
  }

  static boolean hasAggregate(Expr expr) {
    return expr instanceof Expr.Aggregate
        || expr.children().stream().anyMatch(NameUses::hasAggregate);
  }

  /** The name that a domain's members depend on. */
  static Optional<String> source(Domain domain) {
    return domain.source().flatMap(StateRef::boundName);
  }
}
