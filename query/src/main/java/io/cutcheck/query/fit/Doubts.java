package io.cutcheck.query.fit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Fit;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Query;
import io.cutcheck.query.Span;
import io.cutcheck.query.UnboundNames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The warnings that a search has given up on. Each becomes a query for the engine, which asks
 * whether some guards ever hold together.
 */
final class Doubts {
  /** Each may take the engine as long as a question does. */
  private static final int MOST = 16;

  private final Query query;
  private final RunSchema schema;
  private final List<Fit.Doubt> doubts = new ArrayList<>();

  Doubts(Query query, RunSchema schema) {
    this.query = query;
    this.schema = schema;
  }

  List<Fit.Doubt> all() {
    return List.copyOf(doubts);
  }

  /** Returns false if there are too many. The guards are of this scope, or of those around it. */
  boolean add(
      List<Guard> guards,
      ScopedName scope,
      boolean warnsIfHeld,
      String warning,
      String ifUndecided) {
    if (doubts.size() == MOST) {
      return false;
    }
    Expr together = Fitter.withZeros(together(guards, scope), schema);
    return doubts.add(
        new Fit.Doubt(
            query.asking(Modality.POSSIBLY, together), warnsIfHeld, warning, ifUndecided));
  }

  /**
   * Warns if the predicate, which may read the scope's names, never holds. False if there are too
   * many.
   */
  boolean addUnlessPossible(Expr predicate, ScopedName scope, String warning, String ifUndecided) {
    Expr closed = predicate;
    for (ScopedName name = scope; name != null; name = name.outer) {
      if (name.domain.names().stream().anyMatch(UnboundNames.of(closed)::contains)) {
        closed = new Expr.Aggregate(Fold.ANY, closed, name.domain, Optional.empty(), closed.span());
      }
    }
    Query asked = query.asking(Modality.POSSIBLY, Fitter.withZeros(closed, schema));
    return doubts.size() < MOST && doubts.add(new Fit.Doubt(asked, false, warning, ifUndecided));
  }

  /** An aggregate for each clause, so that a name hides just what it hides in the query. */
  private Expr together(List<Guard> given, ScopedName innermost) {
    Span span = query.predicate().span();
    // As in the search, what depends on another aggregate is not judged by it.
    List<Guard> guards =
        given.stream()
            .filter(
                guard ->
                    guard.condition().descendants().noneMatch(Expr.Aggregate.class::isInstance))
            .toList();
    Set<Expr.Domain> read = new HashSet<>();
    guards.forEach(guard -> guard.reads().keySet().forEach(name -> read.add(name.domain)));
    Expr body = new Expr.BooleanLiteral(true, span);
    for (ScopedName name = innermost; name != null; name = name.outer) {
      body = allOf(guards, name, body);
      boolean firstOfClause = name.outer == null || name.outer.domain != name.domain;
      if (firstOfClause && read.contains(name.domain)) {
        body = new Expr.Aggregate(Fold.ANY, body, name.domain, Optional.empty(), span);
      }
    }
    return allOf(guards, null, body);
  }

  private static Expr allOf(List<Guard> guards, ScopedName scope, Expr last) {
    List<Expr> operands = new ArrayList<>();
    for (Guard guard : guards) {
      if (guard.scope() == scope) {
        Expr condition = guard.condition();
        operands.add(guard.truth() ? condition : new Expr.Not(condition, condition.span()));
      }
    }
    operands.add(last);
    return operands.size() == 1 ? last : new Expr.And(operands, last.span());
  }
}
