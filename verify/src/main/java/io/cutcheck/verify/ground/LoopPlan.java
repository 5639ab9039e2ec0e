package io.cutcheck.verify.ground;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Clause;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * An aggregate as nested loops, one for each name, with each condition tested as early as it can
 * be. The conditions are the conjuncts of the filters, and for {@code any} and {@code count} of the
 * body too. For {@code all} they are those of its negated body.
 *
 * @param first the conditions that use none of the aggregate's names
 */
record LoopPlan(List<Condition> first, List<Loop> loops) {
  /** An expression that must be true, or if it is negated false. */
  record Condition(Expr expr, boolean negated, List<String> names) {}

  /**
   * @param partner for a name of a pair that is bound second, the other one; else null
   * @param own the conditions that use only this loop's name
   * @param joining those that use it and a name that is bound further out
   */
  record Loop(
      String name, Domain domain, String partner, List<Condition> own, List<Condition> joining) {}

  private record Binder(String name, Domain domain, int clause) {}

  static LoopPlan of(Expr.Aggregate aggregate) {
    List<Clause> clauses = aggregate.clauses();
    List<Binder> unbound = new ArrayList<>();
    List<List<Condition>> untested = new ArrayList<>();
    Set<String> usedSoFar = new HashSet<>();
    // Loops may not move if a name is used before its clause, and so means an outer one there.
    boolean inWrittenOrder = false;
    for (Clause clause : clauses) {
      NameUses.source(clause.domain()).ifPresent(usedSoFar::add);
      for (String name : clause.domain().names()) {
        inWrittenOrder |= usedSoFar.contains(name);
        unbound.add(new Binder(name, clause.domain(), untested.size()));
      }
      untested.add(new ArrayList<>());
      clause.filter().ifPresent(filter -> addConjuncts(filter, false, untested.getLast()));
      untested.getLast().forEach(condition -> usedSoFar.addAll(condition.names()));
    }
    if (isLogical(aggregate.fold()) || aggregate.fold() == Fold.COUNT) {
      addConjuncts(aggregate.body(), aggregate.fold() == Fold.ALL, untested.getLast());
    }
    List<Condition> first = takeReady(untested, unbound);
    List<Loop> loops = new ArrayList<>();
    while (!unbound.isEmpty()) {
      Binder next = inWrittenOrder ? unbound.getFirst() : choose(unbound);
      unbound.remove(next);
      List<Condition> ready = takeReady(untested, unbound);
      Predicate<Condition> isOwn = condition -> condition.names().equals(List.of(next.name()));
      String partner =
          loops.stream()
              .filter(loop -> loop.domain() == next.domain())
              .map(Loop::name)
              .findAny()
              .orElse(null);
      loops.add(
          new Loop(
              next.name(),
              next.domain(),
              partner,
              ready.stream().filter(isOwn).toList(),
              ready.stream().filter(isOwn.negate()).toList()));
    }
    return new LoopPlan(first, loops);
  }

  static boolean isLogical(Fold fold) {
    return fold == Fold.ANY || fold == Fold.ALL;
  }

  /** Keys come as early as they can, since the processes that have a key can then be looked up. */
  private static Binder choose(List<Binder> unbound) {
    for (Binder binder : unbound) {
      if (binder.domain() instanceof Domain.PresentKeys
          || binder.domain() instanceof Domain.AllKeys) {
        return firstNeededFor(binder, unbound);
      }
    }
    return unbound.getFirst();
  }

  private static Binder firstNeededFor(Binder binder, List<Binder> unbound) {
    Optional<String> source = NameUses.source(binder.domain());
    return unbound.stream()
        .filter(other -> source.equals(Optional.of(other.name())))
        .findAny()
        .map(other -> firstNeededFor(other, unbound))
        .orElse(binder);
  }

  /** A clause's conditions see only the names of that clause and of earlier ones. */
  private static List<Condition> takeReady(List<List<Condition>> untested, List<Binder> unbound) {
    List<Condition> ready = new ArrayList<>();
    for (int clause = 0; clause < untested.size(); clause++) {
      int last = clause;
      List<String> missing =
          unbound.stream().filter(binder -> binder.clause() <= last).map(Binder::name).toList();
      Predicate<Condition> isReady = condition -> Collections.disjoint(condition.names(), missing);
      untested.get(clause).stream().filter(isReady).forEach(ready::add);
      untested.get(clause).removeIf(isReady);
    }
    return ready;
  }

  private static void addConjuncts(Expr expr, boolean negated, List<Condition> conditions) {
    if (expr instanceof Expr.Not not) {
      addConjuncts(not.operand(), !negated, conditions);
    } else if (negated ? expr instanceof Expr.Or : expr instanceof Expr.And) {
      expr.children().forEach(operand -> addConjuncts(operand, negated, conditions));
    } else {
      conditions.add(new Condition(expr, negated, NameUses.of(expr)));
    }
  }
}
