package io.cutcheck.detect.normal;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Aggregate;
import io.cutcheck.query.Expr.Clause;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Expr.MessageStage;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Renaming;
import io.cutcheck.query.Span;
import io.cutcheck.query.UnboundNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The members of an aggregate: its domains, and all conditions on them, wherever they stood. */
record Comprehension(List<Domain> domains, List<Expr> conditions, Span span) {

  static Comprehension ofClauses(Aggregate aggregate) {
    List<Expr> filters = aggregate.clauses().stream().flatMap(it -> it.filter().stream()).toList();
    List<Domain> domains = Lists.map(aggregate.clauses(), Clause::domain);
    return new Comprehension(domains, List.of(), aggregate.span()).where(filters);
  }

  /** The body of an {@code any} or a {@code count} is one more condition. */
  static Comprehension of(Aggregate aggregate) {
    boolean selects = aggregate.fold() == Fold.ANY || aggregate.fold() == Fold.COUNT;
    return selects ? ofClauses(aggregate).where(aggregate.body()) : ofClauses(aggregate);
  }

  Comprehension where(Expr condition) {
    return where(List.of(condition));
  }

  private Comprehension where(List<Expr> more) {
    List<Expr> all = Lists.concat(conditions, more);
    return only(Connectives.conjuncts(Connectives.and(all, span)));
  }

  Comprehension only(List<Expr> others) {
    return new Comprehension(domains, others, span);
  }

  Comprehension without(Expr condition) {
    return only(Lists.filter(conditions, it -> !it.equals(condition)));
  }

  /** With the loops of another inside its own. */
  Comprehension around(Comprehension inner) {
    List<Domain> all = Lists.concat(domains, inner.domains);
    return new Comprehension(all, conditions, span).where(inner.conditions);
  }

  Comprehension replacing(Domain domain, Domain... others) {
    List<Domain> all =
        domains.stream()
            .flatMap(it -> it.equals(domain) ? Stream.of(others) : Stream.of(it))
            .toList();
    return new Comprehension(all, conditions, span);
  }

  boolean isReadBy(Expr expr) {
    return lastReadBy(expr) >= 0;
  }

  /** The place of the innermost domain whose name the expression reads, or -1. */
  private int lastReadBy(Expr expr) {
    Set<String> read = UnboundNames.of(expr);
    int place = domains.size() - 1;
    while (place >= 0 && Collections.disjoint(read, domains.get(place).names())) {
      place--;
    }
    return place;
  }

  /** The conditions of another in these names, if it has the same domains. */
  Optional<Comprehension> aligned(Comprehension other) {
    if (!Renaming.shape(only(List.of()).counted(Fold.ANY))
        .equals(Renaming.shape(other.only(List.of()).counted(Fold.ANY)))) {
      return Optional.empty();
    }
    Map<String, StateRef> own = new HashMap<>();
    for (int at = 0; at < names().size(); at++) {
      own.put(other.names().get(at), new StateRef.Bound(names().get(at)));
    }
    return Optional.of(only(Lists.map(other.conditions, it -> Renaming.substituted(it, own))));
  }

  private List<String> names() {
    return Lists.flatMap(domains, it -> it.names());
  }

  /** The conditions that another, with the same names, lacks. */
  List<Expr> beyond(Comprehension other) {
    List<Expr> shapes = Lists.map(other.conditions, Comprehension::shapeOf);
    return Lists.filter(conditions, it -> !shapes.contains(shapeOf(it)));
  }

  /** An {@code in} has the shape of its equalities. */
  private static Expr shapeOf(Expr condition) {
    return Renaming.shape(
        condition instanceof Expr.InList it && !it.negated()
            ? new Expr.Or(
                Lists.map(
                    it.literals(),
                    each -> new Expr.Comparison(Relation.EQUAL, it.value(), each, it.span())),
                it.span())
            : condition);
  }

  /** Each condition stands as early as it can. */
  Aggregate folded(Fold fold, Expr body) {
    List<List<Expr>> filters = domains.stream().<List<Expr>>map(_ -> new ArrayList<>()).toList();
    conditions.forEach(it -> filters.get(Math.max(0, lastReadBy(it))).add(it));
    List<Clause> clauses = new ArrayList<>();
    for (List<Expr> filter : filters) {
      clauses.add(
          new Clause(
              domains.get(clauses.size()),
              filter.isEmpty() ? Optional.empty() : Optional.of(Connectives.and(filter, span))));
    }
    return new Aggregate(fold, body, clauses, span);
  }

  /** An {@code any} or a {@code count}, whose body is what would be its last filter. */
  Aggregate counted(Fold fold) {
    Expr always = new Expr.BooleanLiteral(true, span);
    List<Clause> clauses = new ArrayList<>(folded(fold, always).clauses());
    Clause last = clauses.removeLast();
    clauses.add(new Clause(last.domain(), Optional.empty()));
    return new Aggregate(fold, last.filter().orElse(always), clauses, span);
  }

  /** With each condition that only picks a smaller domain replaced by that domain. */
  Comprehension narrowed() {
    for (Expr condition : conditions) {
      Domain domain = domains.get(Math.max(0, lastReadBy(condition)));
      for (Domain keys : domains) {
        if (keys instanceof Domain.AllKeys(String name, String map, Span place)
            && condition
                instanceof Expr.HasKey(Expr.MapRef in, Expr.KeyName key, boolean negated, _)
            && !negated
            && key.name().equals(name)
            && in.map().equals(map)) {
          Domain present = new Domain.PresentKeys(name, in, place);
          Comprehension rest = without(condition);
          return (keys.equals(domain)
                  ? rest.replacing(keys, present)
                  : rest.replacing(keys).replacing(domain, domain, present))
              .narrowed();
        }
      }
      if (domain instanceof Domain.MessageSet(String name, MessageStage stage, Span place)
          && stage == MessageStage.SENT
          && saysReceived(Connectives.not(condition), name)) {
        return without(condition)
            .replacing(domain, new Domain.MessageSet(name, MessageStage.IN_FLIGHT, place))
            .narrowed();
      }
    }
    return this;
  }

  private static boolean saysReceived(Expr condition, String message) {
    return condition instanceof Aggregate(Fold fold, Expr.SameMessage same, List<Clause> clauses, _)
        && fold == Fold.ANY
        && !same.negated()
        && clauses.size() == 1
        && clauses.getFirst() instanceof Clause(Domain.MessageSet set, Optional<Expr> filter)
        && set.stage() == MessageStage.RECEIVED
        && filter.isEmpty()
        && List.of(same.left(), same.right()).containsAll(List.of(message, set.name()));
  }
}
