package io.cutcheck.verify.ground;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Aggregate;
import io.cutcheck.query.Expr.Clause;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Span;
import io.cutcheck.verify.run.Run;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Respells the aggregates of a law so that they are cheap to write out. No value changes. */
public final class AggregateRewriter {
  private final Run run;
  private final Map<Object, Expr> closedAggregates = new HashMap<>();

  private AggregateRewriter(Run run) {
    this.run = run;
  }

  public static Expr of(Expr predicate, Run run) {
    return new AggregateRewriter(run).rewritten(predicate);
  }

  /** An aggregate that is written twice becomes one object, and is then written out once. */
  private Expr rewritten(Expr expr) {
    Expr inner = expr.mapChildren(this::rewritten);
    if (!(inner instanceof Aggregate aggregate)) {
      return inner;
    }
    Expr plain = aggregate.fold() == Fold.SUM ? withFilters(aggregate) : asWatermark(aggregate);
    return NameUses.of(plain).isEmpty()
        ? closedAggregates.computeIfAbsent(withoutSpans(plain), _ -> plain)
        : plain;
  }

  /** {@code sum(x if c else 0 ...)} is {@code sum(x ... if c)}, whose loop can look c up. */
  private static Aggregate withFilters(Aggregate sum) {
    if (!(sum.body() instanceof Expr.Conditional(Expr test, Expr then, Expr otherwise, Span span))
        || !isZero(then) && !isZero(otherwise)) {
      return sum;
    }
    Expr kept = isZero(otherwise) ? test : new Expr.Not(test, span);
    List<Clause> clauses = new ArrayList<>(sum.clauses());
    Clause last = clauses.removeLast();
    Expr filter = last.filter().<Expr>map(it -> new Expr.And(List.of(it, kept), span)).orElse(kept);
    clauses.add(new Clause(last.domain(), Optional.of(filter)));
    return withFilters(
        new Aggregate(Fold.SUM, isZero(otherwise) ? then : otherwise, clauses, sum.span()));
  }

  /**
   * {@code any(p.m[k] > x for p in procs)} is {@code max(p.m[k] for p in procs) > x}, and that
   * maximum is shared by all x. Likewise for {@code all}, and for the other inequalities.
   */
  private Expr asWatermark(Aggregate it) {
    if (it.fold() != Fold.ANY && it.fold() != Fold.ALL
        || it.clauses().size() > 1
        || it.filter().isPresent()
        || !(it.domain() instanceof Domain.Processes processes)
        || run.matching(processes.glob()).length == 0
        || !(it.body()
            instanceof Expr.Comparison(Relation relation, Expr left, Expr right, Span span))
        || relation == Relation.EQUAL
        || relation == Relation.NOT_EQUAL) {
      return it;
    }
    boolean onLeft = !NameUses.of(right).contains(processes.name());
    if (!((onLeft ? left : right) instanceof Expr.MapEntry entry)
        || !onLeft && NameUses.of(left).contains(processes.name())) {
      return it;
    }
    boolean wantsLarge = (relation == Relation.GREATER || relation == Relation.AT_LEAST) == onLeft;
    Fold fold = wantsLarge == (it.fold() == Fold.ANY) ? Fold.MAX : Fold.MIN;
    Expr extreme = new Aggregate(fold, entry, it.clauses(), it.span());
    return new Expr.Comparison(relation, onLeft ? extreme : left, onLeft ? right : extreme, span);
  }

  private static boolean isZero(Expr expr) {
    return expr instanceof Expr.IntegerLiteral(long value, _) && value == 0;
  }

  /** Equal for two parts of a syntax tree that differ only in where they were written. */
  private static Object withoutSpans(Object part) {
    return switch (part) {
      case Span _ -> Span.class;
      case List<?> list -> list.stream().map(AggregateRewriter::withoutSpans).toList();
      case Optional<?> optional -> optional.map(AggregateRewriter::withoutSpans);
      case Record record -> {
        List<Object> parts = new ArrayList<>(List.of(record.getClass()));
        for (RecordComponent component : record.getClass().getRecordComponents()) {
          try {
            parts.add(withoutSpans(component.getAccessor().invoke(record)));
          } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("a syntax tree is made of public records", e);
          }
        }
        yield parts;
      }
      default -> part;
    };
  }
}
