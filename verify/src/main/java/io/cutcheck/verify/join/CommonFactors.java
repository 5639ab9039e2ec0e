package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Span;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Finds the conditions that every side of an {@code or} repeats, since an index may use them. */
final class CommonFactors {
  private static final int MOST_CONJUNCTS = 16;

  private CommonFactors() {}

  /** Conditions that are true wherever the {@code or} is. */
  static List<Expr> of(Expr.Or or) {
    return conjuncts(or.operands().getFirst()).stream()
        .filter(
            factor ->
                or.operands().stream()
                    .allMatch(side -> conjuncts(side).stream().anyMatch(it -> isSame(it, factor))))
        .toList();
  }

  private static List<Expr> conjuncts(Expr expr) {
    return expr instanceof Expr.And and
        ? and.operands().stream().limit(MOST_CONJUNCTS).toList()
        : List.of(expr);
  }

  /** Whether two parts of a syntax tree are equal, but for their places in the text. */
  private static boolean isSame(Object one, Object other) {
    return switch (one) {
      case Span _ -> true;
      case List<?> list ->
          other instanceof List<?> others
              && list.size() == others.size()
              && IntStream.range(0, list.size()).allMatch(i -> isSame(list.get(i), others.get(i)));
      case Optional<?> it ->
          other instanceof Optional<?> that && isSame(it.stream().toList(), that.stream().toList());
      case Record _ -> one.getClass() == other.getClass() && haveSameComponents(one, other);
      default -> one.equals(other);
    };
  }

  private static boolean haveSameComponents(Object one, Object other) {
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
