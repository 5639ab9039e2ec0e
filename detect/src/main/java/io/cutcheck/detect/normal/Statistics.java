package io.cutcheck.detect.normal;

import io.cutcheck.query.Additions;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Aggregate;
import io.cutcheck.query.Expr.Clause;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Query;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Span;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.UnboundNames;
import io.cutcheck.query.fit.RunSchema;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Writes statistics in the older forms, where it can, so that the usual rules decide them.
 *
 * <ul>
 *   <li>{@code distinct(v for G)} is {@code count(any(v == k for G) for k in keys(V))}, where V has
 *       every value of v as a key. If v is itself a key of a map, that is {@code count(any(k in
 *       p.map ...) for k in keys("map"))}.
 *   <li>A percentile is at least c if fewer than Q in 100 of its values are below c: {@code
 *       sum((100 if v < c else 0) - Q for G) < 0}. Over nothing it is 0.
 * </ul>
 */
public record Statistics(Trace trace) {
  /** Both kinds. */
  public Query lowered(Query query) {
    return rewritten(query, true);
  }

  /** Leaves percentiles, and so keeps each comparison's sides. */
  public Query withoutDistinct(Query query) {
    return rewritten(query, false);
  }

  private Query rewritten(Query query, boolean percentiles) {
    return query.hasTabularForm() && query.predicate().contains(Tabular.Statistic.class::isInstance)
        ? query.asking(query.modality(), lower(query.predicate(), percentiles))
        : query;
  }

  private Expr lower(Expr expr, boolean percentiles) {
    if (expr instanceof Tabular.Statistic statistic) {
      return statistic instanceof Tabular.Distinct it && isPlain(it)
          ? counted(it).orElse(it)
          : statistic;
    }
    if (percentiles
        && expr instanceof Expr.Comparison(Relation relation, Expr left, Expr right, Span span)) {
      if (left instanceof Tabular.Percentile it && isPlain(it) && canEnter(right, it)) {
        return compared(it, relation, right, span);
      }
      if (right instanceof Tabular.Percentile it && isPlain(it) && canEnter(left, it)) {
        return compared(it, relation.mirrored(), left, span);
      }
    }
    return expr.mapChildren(child -> lower(child, percentiles));
  }

  /** Whether it has no other form with generators, and hides no outer name that it reads. */
  private static boolean isPlain(Tabular.Statistic statistic) {
    return Lists.none(statistic.values(), Expr::hasTabularForm)
        && Lists.none(
            statistic.generator().clauses(),
            it -> it.filter().filter(Expr::hasTabularForm).isPresent())
        && !bindsAny(statistic, UnboundNames.of(statistic));
  }

  private static boolean canEnter(Expr bound, Tabular.Statistic statistic) {
    return !bound.hasTabularForm() && !bindsAny(statistic, UnboundNames.of(bound));
  }

  private static boolean bindsAny(Tabular.Statistic statistic, Set<String> names) {
    return Lists.any(
        statistic.generator().clauses(), it -> Lists.any(it.domain().names(), names::contains));
  }

  private static Expr compared(
      Tabular.Percentile percentile, Relation relation, Expr bound, Span span) {
    Expr atLeast = notBelow(percentile, Relation.LESS, bound, span);
    Expr above = notBelow(percentile, Relation.AT_MOST, bound, span);
    return switch (relation) {
      case AT_LEAST -> atLeast;
      case GREATER -> above;
      case LESS -> new Expr.Not(atLeast, span);
      case AT_MOST -> new Expr.Not(above, span);
      case EQUAL -> new Expr.And(List.of(atLeast, new Expr.Not(above, span)), span);
      case NOT_EQUAL -> new Expr.Or(List.of(new Expr.Not(atLeast, span), above), span);
    };
  }

  private static Expr notBelow(
      Tabular.Percentile percentile, Relation below, Expr bound, Span span) {
    Aggregate values = percentile.generator();
    var zero = new Expr.IntegerLiteral(0, span);
    Expr weight =
        new Expr.Conditional(
            new Expr.Comparison(below, values.body(), bound, span),
            new Expr.IntegerLiteral(100L - percentile.percent(), span),
            new Expr.IntegerLiteral(-percentile.percent(), span),
            span);
    Expr few =
        new Expr.Comparison(
            Relation.LESS,
            new Aggregate(Fold.SUM, weight, values.clauses(), values.span()),
            zero,
            span);
    if (bound instanceof Expr.IntegerLiteral(long value, _)
        && (below == Relation.LESS ? value > 0 : value >= 0)) {
      return few;
    }
    Expr none =
        new Expr.Not(
            new Aggregate(
                Fold.ANY, new Expr.BooleanLiteral(true, span), values.clauses(), values.span()),
            span);
    return new Expr.Or(
        List.of(
            few,
            new Expr.And(
                List.of(new Expr.Comparison(below.opposite(), zero, bound, span), none), span)),
        span);
  }

  private Optional<Expr> counted(Tabular.Distinct distinct) {
    Span span = distinct.span();
    List<Clause> inner = distinct.generator().clauses();
    List<Clause> outer = new ArrayList<>();
    List<Expr> tests = new ArrayList<>();
    Set<String> keys = new HashSet<>();
    for (Expr value : distinct.values()) {
      String map = Additions.mapOfValues(value).orElse(null);
      if (value instanceof Expr.KeyName key) {
        keys.add(key.name());
      } else if (map != null && trace.maps().containsKey(map)) {
        String name = "value'" + outer.size();
        outer.add(new Clause(new Domain.AllKeys(name, map, value.span()), Optional.empty()));
        tests.add(
            new Expr.Comparison(
                Relation.EQUAL, value, new Expr.KeyName(name, value.span()), value.span()));
      } else if (!(value instanceof Expr.IntegerLiteral || value instanceof Expr.StringLiteral)) {
        return Optional.empty();
      }
    }
    List<Clause> kept = new ArrayList<>();
    List<Expr> filters = new ArrayList<>();
    for (Clause clause : inner) {
      Domain domain = clause.domain();
      String name = domain.names().getFirst();
      if (!keys.contains(name)) {
        kept.add(clause);
        continue;
      }
      outer.add(
          new Clause(
              new Domain.AllKeys(name, RunSchema.mapOf(domain), domain.span()), Optional.empty()));
      if (!trace.maps().containsKey(RunSchema.mapOf(domain))) {
        return Optional.of(new Expr.IntegerLiteral(0, span));
      }
      if (domain instanceof Domain.PresentKeys it) {
        filters.add(new Expr.HasKey(it.map(), new Expr.KeyName(name, it.span()), false, it.span()));
      }
      clause.filter().ifPresent(filters::add);
    }
    filters.addAll(tests);
    Expr body =
        filters.isEmpty()
            ? new Expr.BooleanLiteral(true, span)
            : filters.size() == 1 ? filters.getFirst() : new Expr.And(filters, span);
    Expr some =
        kept.isEmpty() ? body : new Aggregate(Fold.ANY, body, kept, distinct.generator().span());
    return Optional.of(
        outer.isEmpty()
            ? new Expr.Conditional(
                some, new Expr.IntegerLiteral(1, span), new Expr.IntegerLiteral(0, span), span)
            : new Aggregate(Fold.COUNT, some, outer, span));
  }
}
