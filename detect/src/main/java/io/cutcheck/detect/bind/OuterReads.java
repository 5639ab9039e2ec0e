package io.cutcheck.detect.bind;

import io.cutcheck.query.Expr;
import java.util.ArrayList;
import java.util.List;

/**
 * The variables that an expression reads of processes which are bound outside it. The language has
 * no "group by", so "in each zone" is written as an aggregate for each process, of those with the
 * same zone. Where all that it reads of the outer process is constant, it need be bound only once.
 */
final class OuterReads {
  private final List<Expr.VariableOf> variables = new ArrayList<>();
  private boolean readsMore;

  private OuterReads() {}

  /** Empty if the expression has no aggregate, or reads an outer name or message too. */
  static List<Expr.VariableOf> of(Expr expr) {
    OuterReads reads = new OuterReads();
    if (hasAggregate(expr)) {
      reads.visit(expr, List.of());
    }
    return reads.readsMore ? List.of() : reads.variables;
  }

  static boolean hasAggregate(Expr expr) {
    return expr instanceof Expr.Aggregate
        || expr.children().stream().anyMatch(OuterReads::hasAggregate);
  }

  private void visit(Expr expr, List<String> inner) {
    switch (expr) {
      case Expr.VariableOf variable -> {
        if (variable.state() instanceof Expr.StateRef.Bound(String name) && !inner.contains(name)) {
          variables.add(variable);
        }
      }
      case Expr.NameOf(Expr.StateRef.Bound(String name), _) -> readsMore |= !inner.contains(name);
      case Expr.FieldOf field -> readsMore |= !inner.contains(field.message());
      case Expr.EnvelopeOf envelope -> readsMore |= !inner.contains(envelope.message());
      case Expr.Aggregate aggregate -> {
        List<String> names = new ArrayList<>(inner);
        names.addAll(
            switch (aggregate.domain()) {
              case Expr.Domain.Processes processes -> List.of(processes.name());
              case Expr.Domain.ProcessPairs pairs -> List.of(pairs.first(), pairs.second());
              case Expr.Domain.MessageSet messages -> List.of(messages.name());
              default -> throw new UnsupportedOperationException("a form of 2.0");
            });
        expr.children().forEach(child -> visit(child, names));
      }
      default -> expr.children().forEach(child -> visit(child, inner));
    }
  }
}
