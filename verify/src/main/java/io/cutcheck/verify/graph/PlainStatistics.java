package io.cutcheck.verify.graph;

import io.cutcheck.query.Additions;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Aggregate;
import io.cutcheck.query.Expr.Clause;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Span;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.UnboundNames;
import io.cutcheck.query.fit.RunSchema;
import io.cutcheck.verify.run.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Puts counts and sums in the place of statistics, so that the plain rules can settle a claim.
 *
 * <p>A {@code distinct} counts the values that some binding yields, among all that the run has. The
 * r-th least of n values is below c exactly if r of them are; and for r = ⌈Q·n/100⌉ and n above 0,
 * that is if 100 for each of those, less Q for each of all, is not negative.
 */
record PlainStatistics(Run run) {
  Expr in(Expr expr) {
    if (expr instanceof Expr.Comparison(Relation relation, Expr left, Expr right, Span span)) {
      if (left instanceof Tabular.Percentile it && mayRewrite(it, right)) {
        return comparison(it, relation, right, span);
      }
      if (right instanceof Tabular.Percentile it && mayRewrite(it, left)) {
        return comparison(it, relation.mirrored(), left, span);
      }
    }
    return switch (expr) {
      case Tabular.Distinct it
          when mayRewrite(it, new Expr.Ended(it.span()))
              && Lists.all(it.values(), this::hasKnownValues) ->
          count(it);
      case Tabular.Statistic _ -> expr;
      default -> expr.hasTabularForm() ? expr.mapChildren(this::in) : expr;
    };
  }

  /**
   * No name may be captured when its clauses move, or when the other expression moves under them.
   */
  private static boolean mayRewrite(Tabular.Statistic statistic, Expr other) {
    Set<String> outer = UnboundNames.of(statistic);
    outer.addAll(UnboundNames.of(other));
    List<Clause> clauses = statistic.generator().clauses();
    return clauses.stream().flatMap(it -> it.domain().names().stream()).noneMatch(outer::contains)
        && Stream.of(
                Stream.of(other),
                statistic.values().stream(),
                clauses.stream().flatMap(it -> it.filter().stream()))
            .flatMap(it -> it)
            .noneMatch(Expr::hasTabularForm);
  }

  private static Expr comparison(
      Tabular.Percentile percentile, Relation relation, Expr other, Span span) {
    Function<Relation, Expr> is =
        below -> new Expr.Not(isNot(percentile, below, other, span), span);
    return switch (relation) {
      case LESS, AT_MOST -> is.apply(relation);
      case AT_LEAST, GREATER -> isNot(percentile, relation.opposite(), other, span);
      case EQUAL ->
          new Expr.And(
              List.of(isNot(percentile, Relation.LESS, other, span), is.apply(Relation.AT_MOST)),
              span);
      case NOT_EQUAL ->
          new Expr.Or(
              List.of(is.apply(Relation.LESS), isNot(percentile, Relation.AT_MOST, other, span)),
              span);
    };
  }

  /** That the percentile is not below the other, or not at most that. */
  private static Expr isNot(Tabular.Percentile percentile, Relation below, Expr other, Span span) {
    LongFunction<Expr> number = value -> new Expr.IntegerLiteral(value, span);
    Aggregate generator = percentile.generator();
    Expr term =
        new Expr.Conditional(
            new Expr.Comparison(below, generator.body(), other, span),
            number.apply(100L - percentile.percent()),
            number.apply(-percentile.percent()),
            span);
    Expr overSome =
        new Expr.Comparison(
            Relation.LESS,
            new Aggregate(Fold.SUM, term, generator.clauses(), generator.span()),
            number.apply(0),
            span);
    boolean zeroIsBelow =
        other instanceof Expr.IntegerLiteral(long value, _)
            && (value > 0 || value == 0 && below == Relation.AT_MOST);
    Expr some =
        new Aggregate(
            Fold.ANY, new Expr.BooleanLiteral(true, span), generator.clauses(), generator.span());
    Expr overNone =
        new Expr.And(
            List.of(
                new Expr.Comparison(below.opposite(), number.apply(0), other, span),
                new Expr.Not(some, span)),
            span);
    return zeroIsBelow ? overSome : new Expr.Or(List.of(overSome, overNone), span);
  }

  private boolean hasKnownValues(Expr value) {
    return value instanceof Expr.KeyName
        || isConstant(value)
        || Additions.mapOfValues(value).flatMap(run::map).isPresent();
  }

  private boolean isConstant(Expr value) {
    return switch (value) {
      case Expr.IntegerLiteral _, Expr.StringLiteral _ -> true;
      case Expr.VariableOf it -> run.variable(it.variable()).isEmpty();
      case Expr.FieldOf it -> run.fieldType(it.field()).isEmpty();
      case Expr.MapEntry it -> run.map(it.map().map()).isEmpty();
      default -> false;
    };
  }

  private Expr count(Tabular.Distinct distinct) {
    Span span = distinct.span();
    List<Clause> values = new ArrayList<>();
    List<Expr> equalities = new ArrayList<>();
    for (Expr value :
        Lists.filter(distinct.values(), it -> !(it instanceof Expr.KeyName || isConstant(it)))) {
      var key = new Expr.KeyName("value'" + values.size(), value.span());
      values.add(
          new Clause(
              new Domain.AllKeys(
                  key.name(), Additions.mapOfValues(value).orElseThrow(), value.span()),
              Optional.empty()));
      equalities.add(new Expr.Comparison(Relation.EQUAL, value, key, value.span()));
    }
    List<Clause> bindings = new ArrayList<>();
    List<Expr> conditions = new ArrayList<>();
    for (Clause clause : distinct.generator().clauses()) {
      Domain domain = clause.domain();
      if (Lists.none(
          distinct.values(), it -> it instanceof Expr.KeyName key && domain.binds(key.name()))) {
        bindings.add(clause);
      } else if (run.map(RunSchema.mapOf(domain)).isEmpty()) {
        return new Expr.IntegerLiteral(0, span);
      } else {
        var key = new Expr.KeyName(domain.names().getFirst(), domain.span());
        values.add(
            new Clause(
                new Domain.AllKeys(key.name(), RunSchema.mapOf(domain), domain.span()),
                Optional.empty()));
        if (domain instanceof Domain.PresentKeys it) {
          conditions.add(new Expr.HasKey(it.map(), key, false, it.span()));
        }
        conditions.addAll(clause.filter().stream().toList());
      }
    }
    conditions.addAll(equalities);
    Expr isYielded =
        conditions.size() > 1
            ? new Expr.And(conditions, span)
            : conditions.stream().findFirst().orElse(new Expr.BooleanLiteral(true, span));
    if (!bindings.isEmpty()) {
      isYielded = new Aggregate(Fold.ANY, isYielded, bindings, distinct.generator().span());
    }
    return values.isEmpty()
        ? new Expr.Conditional(
            isYielded, new Expr.IntegerLiteral(1, span), new Expr.IntegerLiteral(0, span), span)
        : new Aggregate(Fold.COUNT, isYielded, values, span);
  }
}
