package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Span;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Finds conditions that a query states twice: on each side of an {@code or}, or for each name of a
 * pair. Conditions with aggregates in them are never taken to be the same.
 *
 * @param renamed the names of states that are exchanged in the first of two conditions
 */
record RepeatedConditions(Map<String, String> renamed) {
  private static final int MOST_CONJUNCTS = 16;

  /** Conditions that are true wherever the {@code or} is, and that an index may use. */
  static List<Expr> commonFactors(Expr.Or or) {
    var plain = new RepeatedConditions(Map.of());
    return conjuncts(or.operands().getFirst()).stream()
        .limit(MOST_CONJUNCTS)
        .filter(
            factor ->
                or.operands().stream().allMatch(side -> plain.isAmong(factor, conjuncts(side))))
        .toList();
  }

  /**
   * Whether the aggregate starts with a pair, and a member that is selected and has a true body
   * stays so when the two are exchanged. None of its names may hide an outer one.
   */
  static boolean isSymmetric(Expr.Aggregate aggregate) {
    if (!(aggregate.clauses().getFirst().domain() instanceof Domain.ProcessPairs pair)) {
      return false;
    }
    List<Expr> all = new ArrayList<>();
    aggregate.children().forEach(part -> all.addAll(conjuncts(part)));
    for (Expr.Clause clause : aggregate.clauses()) {
      if (clause.domain() instanceof Domain.PresentKeys(String name, Expr.MapRef map, Span span)) {
        all.add(new Expr.HasKey(map, new Expr.KeyName(name, span), false, span));
      } else if (clause.domain().source().isPresent()) {
        return false;
      }
    }
    var exchanged =
        new RepeatedConditions(Map.of(pair.first(), pair.second(), pair.second(), pair.first()));
    return all.size() <= MOST_CONJUNCTS
        && all.stream().allMatch(conjunct -> exchanged.isAmong(conjunct, all));
  }

  private static List<Expr> conjuncts(Expr expr) {
    return expr instanceof Expr.And and ? and.operands() : List.of(expr);
  }

  private boolean isAmong(Expr condition, List<Expr> others) {
    return others.stream().anyMatch(other -> isSame(condition, other));
  }

  /** Whether two parts of a syntax tree are equal, but for their places in the text. */
  private boolean isSame(Object one, Object other) {
    return switch (one) {
      case Span _ -> true;
      case Expr.Aggregate _ -> false;
      case StateRef.Bound(String name) ->
          other.equals(new StateRef.Bound(renamed.getOrDefault(name, name)));
      case Expr.Comparison(Relation relation, Expr left, Expr right, _)
          when (relation == Relation.EQUAL || relation == Relation.NOT_EQUAL)
              && other instanceof Expr.Comparison that
              && that.relation() == relation
              && isSame(left, that.right()) ->
          isSame(right, that.left());
      case List<?> list ->
          other instanceof List<?> others
              && list.size() == others.size()
              && IntStream.range(0, list.size()).allMatch(i -> isSame(list.get(i), others.get(i)));
      case Record _ -> one.getClass() == other.getClass() && haveSameComponents(one, other);
      default -> one.equals(other);
    };
  }

  private boolean haveSameComponents(Object one, Object other) {
    try {
      for (RecordComponent component : one.getClass().getRecordComponents()) {
        if (!isSame(component.getAccessor().invoke(one), component.getAccessor().invoke(other))) {
          return false;
        }
      }
      return true;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("the syntax tree's records are public", e);
    }
  }
}
