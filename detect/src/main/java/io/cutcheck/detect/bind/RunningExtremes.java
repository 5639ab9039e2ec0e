package io.cutcheck.detect.bind;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Aggregate;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Expr.Operator;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Rewrites "some member exceeds a bound" as "the greatest member exceeds it", where the members
 * stay the same while the bound varies. {@code any(s.term > p.term for s in history(p))} then
 * compares two step functions once, and not once for each state. In {@code any(p.applied > r for p
 * in procs)} the maximum is bound once, and each key {@code r} only compares with it. Conditions
 * that don't mention the member move out of the aggregate.
 */
final class RunningExtremes {
  private final Aggregate aggregate;
  private final String name;
  private final Span span;
  private final BindingScope scope;

  private RunningExtremes(Aggregate aggregate, BindingScope scope) {
    this.aggregate = aggregate;
    this.name = aggregate.domain().names().getFirst();
    this.span = aggregate.span();
    this.scope = scope;
  }

  /**
   * Empty if there is nothing to gain.
   *
   * @param any an {@code any} with one clause
   * @param scope has the outer names
   */
  static Optional<Expr> rewritten(Aggregate any, BindingScope scope) {
    boolean gains =
        !(any.domain() instanceof Domain.MessageSet set
            && set.stage() == Expr.MessageStage.IN_FLIGHT);
    return gains ? new RunningExtremes(any, scope).rewritten() : Optional.empty();
  }

  private Optional<Expr> rewritten() {
    List<Expr> outside = new ArrayList<>();
    List<Expr> ofMember = new ArrayList<>();
    List<Expr> mixed = new ArrayList<>();
    for (Expr conjunct : Conjuncts.requiredBy(aggregate)) {
      (!mentionsMember(conjunct) ? outside : varies(conjunct) ? mixed : ofMember).add(conjunct);
    }
    Optional<Expr> comparison =
        mixed.size() == 1 && mixed.getFirst() instanceof Expr.Comparison it
            ? withExtreme(it, Conjuncts.all(ofMember, span))
            : Optional.empty();
    if (comparison.isEmpty()) {
      if (outside.stream().noneMatch(this::varies)) {
        return Optional.empty();
      }
      ofMember.addAll(mixed);
    }
    outside.add(over(Fold.ANY, Conjuncts.all(ofMember, span), Optional.empty()));
    comparison.ifPresent(outside::add);
    return Optional.of(Conjuncts.all(outside, span));
  }

  private Optional<Expr> withExtreme(Expr.Comparison comparison, Expr filter) {
    Relation relation = comparison.relation();
    boolean onLeft = mentionsMember(comparison.left());
    if (relation == Relation.EQUAL
        || relation == Relation.NOT_EQUAL
        || (onLeft && mentionsMember(comparison.right()))
        || OuterReads.hasAggregate(filter)) {
      return Optional.empty();
    }
    boolean high = onLeft == (relation == Relation.GREATER || relation == Relation.AT_LEAST);
    return extremeOf(onLeft ? comparison.left() : comparison.right(), high, filter)
        .map(
            side ->
                new Expr.Comparison(
                    relation,
                    onLeft ? side : comparison.left(),
                    onLeft ? comparison.right() : side,
                    span));
  }

  /** The greatest or least value of a sum of which only one operand mentions the member. */
  private Optional<Expr> extremeOf(Expr value, boolean high, Expr filter) {
    if (!varies(value)) {
      return Optional.of(over(high ? Fold.MAX : Fold.MIN, value, Optional.of(filter)));
    }
    if (!(value instanceof Expr.Arithmetic(Operator operator, Expr left, Expr right, _))
        || (operator != Operator.ADD && operator != Operator.SUBTRACT)
        || mentionsMember(left) == mentionsMember(right)) {
      return Optional.empty();
    }
    return mentionsMember(left)
        ? extremeOf(left, high, filter).map(it -> new Expr.Arithmetic(operator, it, right, span))
        : extremeOf(right, high == (operator == Operator.ADD), filter)
            .map(it -> new Expr.Arithmetic(operator, left, it, span));
  }

  private Expr over(Fold fold, Expr body, Optional<Expr> filter) {
    Domain domain = aggregate.domain();
    return new Aggregate(fold, body, domain, filter, span);
  }

  private boolean mentionsMember(Expr expr) {
    return FreeNames.mention(expr, name);
  }

  /**
   * For processes, the bounds worth taking out are outer keys. For other members they are what
   * reads the cut.
   */
  private boolean varies(Expr expr) {
    return aggregate.domain() instanceof Domain.Processes
        ? expr instanceof Expr.Comparison
            && expr.children().stream().anyMatch(side -> OuterReads.keyBehind(side).isPresent())
        : readsCut(expr);
  }

  /** Whether it changes from cut to cut, other than by the entry at the member's own key. */
  private boolean readsCut(Expr expr) {
    boolean atOwnKey =
        (expr instanceof Expr.MapEntry || expr instanceof Expr.HasKey)
            && expr.children().getFirst() instanceof Expr.KeyName key
            && key.name().equals(name);
    boolean current =
        expr.states().stream()
            .anyMatch(
                state ->
                    state
                        .boundName()
                        .map(it -> !it.equals(name) && scope.find(it).isCurrentState())
                        .orElse(true));
    return (current && !atOwnKey && !(expr instanceof Expr.NameOf))
        || expr instanceof Expr.Aggregate
        || expr instanceof Expr.Ended
        || expr.children().stream().anyMatch(this::readsCut);
  }
}
