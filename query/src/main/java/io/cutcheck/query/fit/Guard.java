package io.cutcheck.query.fit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.StateRef;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A condition that must have this truth value for some part of a query to matter. */
record Guard(Expr condition, boolean truth, Binding scope) {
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

  /** The names that it reads outside any aggregate, each with the variables read through it. */
  Map<Binding, Set<String>> reads() {
    Map<Binding, Set<String>> reads = new LinkedHashMap<>();
    collect(condition, reads);
    return reads;
  }

  private void collect(Expr expr, Map<Binding, Set<String>> reads) {
    switch (expr) {
      case Expr.VariableOf(StateRef.Bound(String name), String variable, _) ->
          through(name, reads).add(variable);
      case Expr.NameOf(StateRef.Bound(String name), _) -> through(name, reads);
      case Expr.FieldOf read -> through(read.message(), reads);
      case Expr.EnvelopeOf read -> through(read.message(), reads);
      case Expr.Aggregate _ -> {}
      default -> expr.children().forEach(child -> collect(child, reads));
    }
  }

  private Set<String> through(String name, Map<Binding, Set<String>> reads) {
    return reads.computeIfAbsent(scope.find(name), _ -> new LinkedHashSet<>());
  }
}
