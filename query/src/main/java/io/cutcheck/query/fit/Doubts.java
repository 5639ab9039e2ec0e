package io.cutcheck.query.fit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Query;
import io.cutcheck.query.Span;
import io.cutcheck.query.UnboundNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
  private final Decider engine;
  private final Map<Expr, Optional<Boolean>> answers = new HashMap<>();
  private final List<String> warnings = new ArrayList<>();

  Doubts(Query query, RunSchema schema, Decider engine) {
    this.query = query;
    this.schema = schema;
    this.engine = engine;
  }

  List<String> warnings() {
    return warnings;
  }

  /** To spare a long search. Half of the engine's answers are kept for when one has failed. */
  boolean areSeenTogether(List<Guard> guards, ScopedName scope) {
    return answers.size() < MOST / 2 && ask(together(guards, scope)).orElse(false);
  }

  /** The guards are of this scope, or of those around it. */
  void add(
      List<Guard> guards,
      ScopedName scope,
      boolean warnsIfHeld,
      String warning,
      String ifUndecided) {
    settle(together(guards, scope), warnsIfHeld, warning, ifUndecided);
  }

  /** Warns if the predicate, which may read the scope's names, never holds. */
  void addUnlessPossible(Expr predicate, ScopedName scope, String warning, String ifUndecided) {
    Expr closed = predicate;
    for (ScopedName name = scope; name != null; name = name.outer) {
      if (name.domain.names().stream().anyMatch(UnboundNames.of(closed)::contains)) {
        closed = new Expr.Aggregate(Fold.ANY, closed, name.domain, Optional.empty(), closed.span());
      }
    }
    settle(closed, false, warning, ifUndecided);
  }

  private void settle(Expr predicate, boolean warnsIfHeld, String warning, String ifUndecided) {
    if (engine != Decider.NONE) {
      Optional<Boolean> held = ask(predicate);
      if (held.orElse(warnsIfHeld) == warnsIfHeld) {
        warnings.add(held.isPresent() ? warning : ifUndecided);
      }
    }
  }

  private Optional<Boolean> ask(Expr predicate) {
    if (!answers.containsKey(predicate) && answers.size() < MOST) {
      Query asked = query.asking(Modality.POSSIBLY, Fitter.withZeros(predicate, schema));
      answers.put(predicate, engine.holds(asked));
    }
    return answers.getOrDefault(predicate, Optional.empty());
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
