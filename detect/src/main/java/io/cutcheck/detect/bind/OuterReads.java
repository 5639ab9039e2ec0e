package io.cutcheck.detect.bind;

import io.cutcheck.query.Expr;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What an expression reads through the names that are bound outside it. The language has no "group
 * by", so "in each zone" is written as an aggregate for each process, of those with the same zone.
 * Where all that it reads of the outer process is constant, it need be bound only once. Likewise a
 * maximum for the partition {@code r // 1000} is the same for a thousand keys.
 */
final class OuterReads {
  private OuterReads() {}

  /** Empty if the expression has no aggregate, or uses an outer name in some other way too. */
  static List<Expr> of(Expr expr) {
    if (!hasAggregate(expr)) {
      return List.of();
    }
    Set<Object> users = Collections.newSetFromMap(new IdentityHashMap<>());
    FreeNames.uses(expr).forEach(use -> users.add(use.user()));
    List<Expr> reads = new ArrayList<>();
    Set<Object> left = Collections.newSetFromMap(new IdentityHashMap<>());
    left.addAll(users);
    collect(expr, expr instanceof Expr.Aggregate, users, left, reads);
    return left.isEmpty() ? reads : List.of();
  }

  /**
   * Takes what is read out of {@code left}. A bare key differs for each member, and so, mostly,
   * does all that a whole comparison reads of keys and messages: nothing would be gained by those.
   */
  private static void collect(
      Expr expr, boolean ofAggregate, Set<Object> users, Set<Object> left, List<Expr> reads) {
    boolean taken =
        switch (expr) {
          case Expr.VariableOf _ -> users.contains(expr);
          case Expr.FieldOf _, Expr.Arithmetic _ -> ofAggregate && isOfMembers(expr, users);
          default -> false;
        };
    if (taken) {
      FreeNames.uses(expr).forEach(use -> left.remove(use.user()));
      reads.add(expr);
    } else {
      expr.children().forEach(child -> collect(child, ofAggregate, users, left, reads));
    }
  }

  /** Whether it is arithmetic on numbers, and on keys and fields that are bound outside. */
  private static boolean isOfMembers(Expr expr, Set<Object> users) {
    return switch (expr) {
      case Expr.IntegerLiteral _ -> true;
      case Expr.KeyName _, Expr.FieldOf _ -> users.contains(expr);
      case Expr.Arithmetic it -> isOfMembers(it.left(), users) && isOfMembers(it.right(), users);
      default -> false;
    };
  }

  /** The name of the key, if the expression is just that with some arithmetic by numbers. */
  static Optional<String> keyBehind(Expr expr) {
    return switch (expr) {
      case Expr.KeyName key -> Optional.of(key.name());
      case Expr.Arithmetic(_, Expr left, Expr.IntegerLiteral _, _) -> keyBehind(left);
      default -> Optional.empty();
    };
  }

  static boolean hasAggregate(Expr expr) {
    return expr instanceof Expr.Aggregate
        || expr.children().stream().anyMatch(OuterReads::hasAggregate);
  }
}
