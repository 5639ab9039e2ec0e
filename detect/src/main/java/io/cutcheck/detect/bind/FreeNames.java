package io.cutcheck.detect.bind;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.StateRef;
import java.util.List;
import java.util.stream.Stream;

/** The names that an expression uses without binding them itself. */
public final class FreeNames {
  private FreeNames() {}

  /** A name, and the expression or domain that uses it. */
  record Use(String name, Object user) {}

  public static boolean mention(Expr expr, String name) {
    return uses(expr).anyMatch(use -> use.name.equals(name));
  }

  static Stream<Use> uses(Expr expr) {
    if (expr instanceof Expr.Aggregate aggregate) {
      return uses(aggregate.clauses(), aggregate.body());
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

  private static Stream<Use> uses(List<Expr.Clause> clauses, Expr body) {
    if (clauses.isEmpty()) {
      return uses(body);
    }
    Expr.Domain domain = clauses.getFirst().domain();
    Stream<Use> inside =
        Stream.concat(
            clauses.getFirst().filter().stream().flatMap(FreeNames::uses),
            uses(clauses.subList(1, clauses.size()), body));
    return Stream.concat(
        domain.source().flatMap(StateRef::boundName).map(name -> new Use(name, domain)).stream(),
        inside.filter(use -> !domain.binds(use.name)));
  }
}
