package io.cutcheck.detect.join.algebra;

import io.cutcheck.query.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Turns an inner aggregate over one process's past into a {@link Scalar.Running} one, which costs a
 * pass for all cases together. "Some earlier state has a value above x" is "there is one, and their
 * greatest value is above x". So "no restart since this crash" becomes a plain inequality, which
 * summaries can test for many rows at once.
 *
 * <p>The cut drops out, since it has every state before one that it has. That does not hold of the
 * messages that a {@code for} binds.
 */
public final class RunningAggregates {
  /** The conditions around the aggregate, which hold wherever its value matters. */
  private final List<Scalar> known;

  private RunningAggregates(List<Scalar> known) {
    this.known = known;
  }

  /** A query that has the same matches. */
  public static ConjunctiveQuery in(ConjunctiveQuery query) {
    List<Scalar> conditions =
        Lists.map(query.conditions(), new RunningAggregates(query.conditions())::rewritten);
    return conditions.equals(query.conditions())
        ? query
        : new ConjunctiveQuery(query.names(), conjuncts(conditions));
  }

  private static List<Scalar> conjuncts(List<Scalar> conditions) {
    return Scalars.operandsOf(ScalarOperator.AND, Scalars.and(conditions));
  }

  private Scalar rewritten(Scalar scalar) {
    if (scalar instanceof Scalar.Reduce reduce) {
      // A copy of an aggregate binds the same names anew.
      List<Scalar> outer =
          Lists.filter(known, it -> Collections.disjoint(Scalars.freeNames(it), reduce.names()));
      var inner = new RunningAggregates(Lists.concat(outer, reduce.conditions()));
      List<Scalar> conditions = Lists.map(reduce.conditions(), inner::rewritten);
      var own =
          new Scalar.Reduce(
              reduce.reduction(),
              reduce.names(),
              conditions.equals(reduce.conditions()) ? conditions : conjuncts(conditions),
              inner.rewritten(reduce.body()));
      return new RunningAggregates(outer).running(own).orElse(own);
    }
    if (scalar instanceof Scalar.Apply(ScalarOperator operator, List<Scalar> operands)) {
      List<Scalar> parts = Lists.map(operands, this::rewritten);
      return parts.equals(operands) ? scalar : Scalars.apply(operator, parts);
    }
    return scalar;
  }

  private Optional<Scalar> running(Scalar.Reduce reduce) {
    BoundName name = reduce.names().getFirst();
    if (reduce.names().size() > 1
        || name.sort() != BoundName.Sort.PAST_STATE
        || !isLocal(reduce.body(), name)
        || reduce.reduction() == Scalar.Reduction.SUM && !ScalarComparisons.isCount(reduce)) {
      return Optional.empty();
    }
    List<Scalar> local = Lists.filter(reduce.conditions(), it -> isLocal(it, name));
    List<Scalar> ties =
        Lists.filter(reduce.conditions(), it -> tiedTo(it, StateTerm.of(name)).isPresent());
    if (ties.isEmpty()) {
      return Optional.empty();
    }
    List<StateTerm> process =
        onProcessOf(tiedTo(ties.getFirst(), StateTerm.of(name)).orElseThrow());
    List<ScalarInequality> inequalities = new ArrayList<>();
    for (Scalar condition : reduce.conditions()) {
      if (!local.contains(condition)
          && tiedTo(condition, StateTerm.of(name)).filter(process::contains).isEmpty()) {
        Optional<ScalarInequality> inequality = inequalityOf(condition, name, process);
        if (inequality.isEmpty()) {
          return Optional.empty();
        }
        inequalities.add(inequality.get());
      }
    }
    return bounded(
        new Scalar.Reduce(reduce.reduction(), reduce.names(), local, reduce.body()),
        inequalities,
        process);
  }

  /** One inequality says how far the members go. Without it, they go as far as the cut. */
  private static Optional<Scalar> bounded(
      Scalar.Reduce members, List<ScalarInequality> inequalities, List<StateTerm> process) {
    Scalar ownSeq = Scalars.seqOf(StateTerm.of(members.names().getFirst()));
    for (ScalarInequality bound : inequalities) {
      if (bound.low().equals(ownSeq)
          && bound.high() instanceof Scalar.OfState(StateTerm last, var attribute, _)
          && attribute == Scalar.StateAttribute.SEQ
          && process.contains(last.base())
          && isInCut(last)) {
        List<ScalarInequality> others = Lists.filter(inequalities, it -> !it.equals(bound));
        if (!bound.strict()) {
          return upTo(last, members, others);
        }
        // State 0 is its own predecessor, but has none before it.
        Scalar hasPast = Scalars.apply(ScalarOperator.LESS, Scalar.Literal.FALSE, bound.high());
        return upTo(last.previous(), members, others)
            .map(it -> Scalars.apply(ScalarOperator.IF, hasPast, it, Scalar.Literal.FALSE));
      }
    }
    return process.stream()
        .filter(it -> it.name().sort() == BoundName.Sort.CURRENT_STATE)
        .findFirst()
        .flatMap(current -> upTo(current, members, inequalities));
  }

  private static boolean isInCut(StateTerm state) {
    return state.anchor() != StateTerm.Anchor.RECEIVER
        || state.name().sort() == BoundName.Sort.RECEIVED_MESSAGE;
  }

  private static Optional<Scalar> upTo(
      StateTerm last, Scalar.Reduce members, List<ScalarInequality> tests) {
    Scalar whole = new Scalar.Running(last, members);
    if (tests.isEmpty()) {
      return Optional.of(whole);
    }
    if (tests.size() > 1 || members.reduction() != Scalar.Reduction.EXISTS) {
      return Optional.empty();
    }
    ScalarInequality test = tests.getFirst();
    boolean wantsLeast = Scalars.freeNames(test.low()).contains(members.names().getFirst());
    Scalar best =
        new Scalar.Running(
            last,
            new Scalar.Reduce(
                wantsLeast ? Scalar.Reduction.MIN : Scalar.Reduction.MAX,
                members.names(),
                members.conditions(),
                wantsLeast ? test.low() : test.high()));
    return Optional.of(
        Scalars.and(
            List.of(
                whole,
                wantsLeast ? test.between(best, test.high()) : test.between(test.low(), best))));
  }

  /** The condition as an inequality of which just one side reads the name, and reads only that. */
  private static Optional<ScalarInequality> inequalityOf(
      Scalar condition, BoundName name, List<StateTerm> process) {
    boolean negated = condition instanceof Scalar.Apply it && it.operator() == ScalarOperator.NOT;
    List<Scalar> sides =
        switch (negated ? Scalars.not(condition) : condition) {
          case Scalar.Apply it when it.operator() == ScalarOperator.LESS -> it.operands();
          case Scalar.HappensBefore order
              when Lists.all(
                  order.states(), it -> it.name() == name || process.contains(it.base())) ->
              Lists.map(order.states(), Scalars::seqOf);
          default -> List.of();
        };
    List<Scalar> own = Lists.filter(sides, it -> Scalars.freeNames(it).contains(name));
    if (own.size() != 1 || !isLocal(own.getFirst(), name)) {
      return Optional.empty();
    }
    List<Scalar> ascending = negated ? sides.reversed() : sides;
    return Optional.of(new ScalarInequality(ascending.getFirst(), ascending.getLast(), !negated));
  }

  /** Whether it is made only of operators, literals and attributes of the name's state. */
  private static boolean isLocal(Scalar scalar, BoundName name) {
    return !Scalars.contains(
        scalar,
        part ->
            part instanceof Scalar.OfState read
                ? read.state().name() != name
                : !(part instanceof Scalar.Apply || part instanceof Scalar.Literal));
  }

  /** The states that are known to be on the same process as this one, which comes first. */
  private List<StateTerm> onProcessOf(StateTerm state) {
    List<StateTerm> found = new ArrayList<>(List.of(state));
    for (int at = 0; at < found.size(); at++) {
      for (Scalar condition : known) {
        tiedTo(condition, found.get(at)).filter(it -> !found.contains(it)).ifPresent(found::add);
      }
    }
    return found;
  }

  /** The other state, if the condition says that this one is on its process. */
  private static Optional<StateTerm> tiedTo(Scalar condition, StateTerm state) {
    Scalar own = Scalars.nameOf(state);
    if (!Scalars.isEquality(condition) || !condition.operands().contains(own)) {
      return Optional.empty();
    }
    return condition.operands().stream()
        .flatMap(side -> side.states().stream().filter(it -> side.equals(Scalars.nameOf(it))))
        .filter(it -> !it.equals(state))
        .findFirst();
  }
}
