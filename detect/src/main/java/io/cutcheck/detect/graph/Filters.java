package io.cutcheck.detect.graph;

import io.cutcheck.query.Expr;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Moves conditions into a generator's clauses. */
final class Filters {
  private Filters() {}

  /** The clauses, selecting only the bindings that also meet these conditions. */
  static List<Expr.Clause> added(List<Expr.Clause> clauses, List<Expr> conditions) {
    List<Expr.Clause> stricter = new ArrayList<>(clauses);
    Expr.Clause last = stricter.removeLast();
    List<Expr> all = Stream.concat(last.filter().stream(), conditions.stream()).toList();
    stricter.add(
        new Expr.Clause(
            last.domain(),
            Optional.<Expr>of(new Expr.And(all, last.domain().span()))
                .filter(_ -> !all.isEmpty())));
    return stricter;
  }
}
