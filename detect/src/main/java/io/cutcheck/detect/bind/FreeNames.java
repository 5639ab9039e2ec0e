package io.cutcheck.detect.bind;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.StateRef;
import java.util.stream.Stream;

/**
 * The names that an expression uses without binding them itself. Its aggregates have one clause
 * each.
 */
final class FreeNames {
  private FreeNames() {}

  /** A name, and the expression or domain that uses it. */
  record Use(String name, Object user) {}

  static boolean mention(Expr expr, String name) {
    return uses(expr).anyMatch(use -> use.name.equals(name));
  }

  static Stream<Use> uses(Expr expr) {
    if (expr instanceof Expr.Aggregate aggregate) {
      Expr.Domain domain = aggregate.domain();
      return Stream.concat(
          domain.source().flatMap(StateRef::boundName).map(name -> new Use(name, domain)).stream(),
          expr.children().stream().flatMap(FreeNames::uses).filter(use -> !domain.binds(use.name)));
    }
    Stream<String> own =
        switch (expr) {
          case Expr.FieldOf read -> Stream.of(read.message());
          case Expr.EnvelopeOf read -> Stream.of(read.message());
          case Expr.SameMessage same -> Stream.of(same.left(), same.right());
          case Expr.KeyName key -> Stream.of(key.name());
          default -> expr.states().stream().flatMap(state -> state.boundName().stream());
        };
    return Stream.concat(
        own.map(name -> new Use(name, expr)), expr.children().stream().flatMap(FreeNames::uses));
  }
}
