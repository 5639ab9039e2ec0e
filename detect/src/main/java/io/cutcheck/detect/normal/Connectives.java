package io.cutcheck.detect.normal;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Builds conditions with negations pushed in, and with {@code and} and {@code or} flat. */
public final class Connectives {
  /** Only so many conjuncts are candidates for merging with a later one. */
  private static final int MOST_COMPARED = 16;

  private Connectives() {}

  public static Expr not(Expr condition) {
    Span span = condition.span();
    return switch (condition) {
      case Expr.BooleanLiteral it -> new Expr.BooleanLiteral(!it.value(), span);
      case Expr.Not it -> it.operand();
      case Expr.And it -> new Expr.Or(opposites(it.operands()), span);
      case Expr.Or it -> new Expr.And(opposites(it.operands()), span);
      case Expr.Comparison it ->
          new Expr.Comparison(it.relation().opposite(), it.left(), it.right(), span);
      case Expr.HasKey it -> new Expr.HasKey(it.map(), it.key(), !it.negated(), span);
      case Expr.InList it -> new Expr.InList(it.value(), it.literals(), !it.negated(), span);
      case Expr.SameState it -> new Expr.SameState(it.left(), it.right(), !it.negated(), span);
      case Expr.SameMessage it -> new Expr.SameMessage(it.left(), it.right(), !it.negated(), span);
      default -> new Expr.Not(condition, span);
    };
  }

  private static List<Expr> opposites(List<Expr> conditions) {
    return Lists.map(conditions, Connectives::not);
  }

  static Expr or(List<Expr> operands, Span span) {
    return not(and(opposites(operands), span));
  }

  static Expr and(List<Expr> operands, Span span) {
    List<Expr> kept = new ArrayList<>();
    for (Expr operand : Lists.flatMap(operands, it -> conjuncts(it))) {
      if (!(operand instanceof Expr.BooleanLiteral it)) {
        add(operand, kept);
      } else if (!it.value()) {
        return operand;
      }
    }
    return switch (kept.size()) {
      case 0 -> new Expr.BooleanLiteral(true, span);
      case 1 -> kept.getFirst();
      default -> new Expr.And(kept, span);
    };
  }

  private static void add(Expr operand, List<Expr> kept) {
    for (int at = 0; at < Math.min(kept.size(), MOST_COMPARED); at++) {
      Expr earlier = kept.get(at);
      Optional<Expr> both =
          Comparisons.equalityOf(earlier, operand).or(() -> Quantifiers.neither(earlier, operand));
      if (both.isPresent()) {
        kept.set(at, both.get());
        return;
      }
    }
    kept.add(operand);
  }

  static List<Expr> conjuncts(Expr condition) {
    return switch (condition) {
      case Expr.And it -> it.operands();
      case Expr.BooleanLiteral it when it.value() -> List.of();
      default -> List.of(condition);
    };
  }

  static Expr choice(Expr test, Expr then, Expr otherwise, Span span) {
    if (test instanceof Expr.BooleanLiteral it) {
      return it.value() ? then : otherwise;
    } else if (otherwise instanceof Expr.BooleanLiteral it) {
      return it.value() ? or(List.of(not(test), then), span) : and(List.of(test, then), span);
    }
    return then instanceof Expr.BooleanLiteral
        ? choice(not(test), otherwise, then, span)
        : new Expr.Conditional(test, then, otherwise, span);
  }
}
