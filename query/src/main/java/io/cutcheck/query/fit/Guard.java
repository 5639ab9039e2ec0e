package io.cutcheck.query.fit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.StateRef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A condition that must have this truth value for some part of a query to matter. */
record Guard(Expr condition, boolean truth, ScopedName scope) {
  /** The same demand, as guards that are as small as they can be. */
  List<Guard> parts() {
    if (condition instanceof Expr.Not not) {
      return new Guard(not.operand(), !truth, scope).parts();
    }
    if (truth ? condition instanceof Expr.And : condition instanceof Expr.Or) {
      return condition.children().stream()
          .flatMap(operand -> new Guard(operand, truth, scope).parts().stream())
          .toList();
    }
    return List.of(this);
  }

  /**
   * The names that it depends on outside any aggregate, each with the expressions that read a state
   * through it. A name comes after the one that its domain is drawn from.
   */
  Map<ScopedName, List<Expr>> reads() {
    Map<ScopedName, List<Expr>> reads = new LinkedHashMap<>();
    collect(condition, reads);
    return reads;
  }

  private void collect(Expr expr, Map<ScopedName, List<Expr>> reads) {
    for (StateRef state : expr.states()) {
      state.boundName().ifPresent(name -> through(scope.find(name), reads).add(expr));
    }
    switch (expr) {
      case Expr.FieldOf read -> through(scope.find(read.message()), reads);
      case Expr.EnvelopeOf read -> through(scope.find(read.message()), reads);
      case Expr.KeyName key -> through(scope.find(key.name()), reads);
      case Expr.SameMessage same -> {
        through(scope.find(same.left()), reads);
        through(scope.find(same.right()), reads);
      }
      case Expr.Aggregate _ -> {}
      default -> expr.children().forEach(child -> collect(child, reads));
    }
  }

  private static List<Expr> through(ScopedName name, Map<ScopedName, List<Expr>> reads) {
    name.domain
        .source()
        .flatMap(StateRef::boundName)
        .ifPresent(source -> through(name.outer.find(source), reads));
    return reads.computeIfAbsent(name, _ -> new ArrayList<>());
  }
}
