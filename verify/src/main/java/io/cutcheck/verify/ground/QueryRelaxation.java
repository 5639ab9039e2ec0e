package io.cutcheck.verify.ground;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Clause;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Span;
import io.cutcheck.query.proof.Derivation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Weakens a predicate, by taking some conditions to come out in its favour, and some quantifiers to
 * have a member. A span is ignored wherever that would not weaken it.
 */
public record QueryRelaxation(Set<Span> assumed, Set<Span> dropped) {
  /** A predicate that is true wherever the given one is. */
  public static Expr of(Expr predicate, Derivation.Relaxation step) {
    return new QueryRelaxation(Set.copyOf(step.assumed()), Set.copyOf(step.dropped()))
        .relax(predicate, true);
  }

  /** {@code favoured} is the value of the condition that helps the whole predicate to be true. */
  private Expr relax(Expr condition, boolean favoured) {
    if (assumed.contains(condition.span())) {
      return new Expr.BooleanLiteral(favoured, condition.span());
    }
    return switch (condition) {
      case Expr.Not _ -> condition.mapChildren(it -> relax(it, !favoured));
      case Expr.And _, Expr.Or _ -> condition.mapChildren(it -> relax(it, favoured));
      case Expr.Aggregate quantifier when LoopPlan.isLogical(quantifier.fold()) -> {
        boolean any = quantifier.fold() == Fold.ANY;
        Expr relaxed =
            quantifier.mapChildren(it -> relax(it, favoured == (any || it == quantifier.body())));
        yield any == favoured && dropped.contains(condition.span())
            ? withoutLoops((Expr.Aggregate) relaxed)
            : relaxed;
      }
      default -> condition;
    };
  }

  private static Expr withoutLoops(Expr.Aggregate quantifier) {
    boolean any = quantifier.fold() == Fold.ANY;
    List<Expr> operands = new ArrayList<>(List.of(quantifier.body()));
    for (Clause clause : quantifier.clauses()) {
      clause
          .filter()
          .ifPresent(filter -> operands.add(any ? filter : new Expr.Not(filter, filter.span())));
    }
    Expr plain =
        any ? new Expr.And(operands, quantifier.span()) : new Expr.Or(operands, quantifier.span());
    List<String> used = NameUses.of(plain);
    return quantifier.clauses().stream().anyMatch(it -> used.stream().anyMatch(it.domain()::binds))
        ? quantifier
        : plain;
  }
}
