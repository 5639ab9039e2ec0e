package io.cutcheck.detect.join.algebra;

import io.cutcheck.detect.join.algebra.Scalar.StateAttribute;
import io.cutcheck.query.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** The condition {@code low < high}, or else {@code low <= high}. */
public record ScalarInequality(Scalar low, Scalar high, boolean strict) {
  /** The same condition, if it is one. */
  public static Optional<ScalarInequality> of(Scalar condition) {
    boolean negated = condition instanceof Scalar.Apply it && it.operator() == ScalarOperator.NOT;
    if ((negated ? Scalars.not(condition) : condition)
            instanceof Scalar.Apply(ScalarOperator operator, List<Scalar> sides)
        && operator == ScalarOperator.LESS) {
      List<Scalar> ascending = negated ? sides.reversed() : sides;
      return Optional.of(new ScalarInequality(ascending.getFirst(), ascending.getLast(), !negated));
    }
    return Optional.empty();
  }

  /** Some that hold wherever the condition does. */
  public static List<ScalarInequality> impliedBy(Scalar condition) {
    if (Scalars.isEquality(condition)) {
      Scalar one = condition.operands().getFirst();
      Scalar other = condition.operands().getLast();
      return List.of(
          new ScalarInequality(one, other, false), new ScalarInequality(other, one, false));
    }
    if (condition instanceof Scalar.HappensBefore it) {
      return List.of(
          new ScalarInequality(
              new Scalar.OfState(it.earlier(), StateAttribute.RANK, null),
              new Scalar.OfState(it.later(), StateAttribute.RANK, null),
              true));
    }
    if (Scalars.not(condition) instanceof Scalar.HappensBefore it) {
      // The two may be one event of the timeline's chain, which ends one tick and begins the next.
      return List.of(
          new ScalarInequality(
              new Scalar.OfState(it.later(), StateAttribute.FIRST_TICK, null),
              Scalars.apply(
                  ScalarOperator.ADD,
                  new Scalar.OfState(it.earlier(), StateAttribute.LAST_TICK, null),
                  new Scalar.Literal(1)),
              false));
    }
    List<Scalar> options = Scalars.operandsOf(ScalarOperator.OR, condition);
    List<ScalarInequality> implied = new ArrayList<>();
    for (Scalar option : options) {
      List<Scalar> others = Lists.filter(options, it -> !it.equals(option));
      of(option).map(it -> others.isEmpty() ? it : it.unless(others)).ifPresent(implied::add);
    }
    return implied;
  }

  /** One that also holds where any of the others does. The side that has their names gives way. */
  private ScalarInequality unless(List<Scalar> others) {
    Scalar excused = Scalars.apply(ScalarOperator.OR, others);
    return Scalars.freeNames(low).containsAll(Scalars.freeNames(excused))
        ? new ScalarInequality(
            Scalars.apply(ScalarOperator.IF, excused, new Scalar.Literal(Long.MIN_VALUE), low),
            high,
            false)
        : new ScalarInequality(
            low,
            Scalars.apply(ScalarOperator.IF, excused, new Scalar.Literal(Long.MAX_VALUE), high),
            false);
  }

  /**
   * What "no member lies below y" says of y: it is at most the least member, if there is one. The
   * same for above. Only y may read the {@code unbound} names, so the other side does not.
   */
  public static Optional<ScalarInequality> ofNearestMember(
      Scalar condition, List<BoundName> unbound) {
    if (!(Scalars.not(condition) instanceof Scalar.Reduce some)
        || some.reduction() != Scalar.Reduction.EXISTS) {
      return Optional.empty();
    }
    List<Scalar> rest = new ArrayList<>(some.conditions());
    List<Scalar> late = Lists.filter(rest, it -> !readsNone(it, unbound));
    ScalarInequality test = late.size() == 1 ? of(late.getFirst()).orElse(null) : null;
    if (test == null) {
      return Optional.empty();
    }
    rest.removeAll(late);
    boolean membersAreLow = readsNone(test.low, unbound);
    Scalar member = membersAreLow ? test.low : test.high;
    Scalar outer = membersAreLow ? test.high : test.low;
    if (!readsNone(member, unbound) || !readsNone(outer, some.names())) {
      return Optional.empty();
    }
    Scalar nearest =
        Scalars.apply(
            ScalarOperator.IF,
            new Scalar.Reduce(Scalar.Reduction.EXISTS, some.names(), rest, Scalar.Literal.TRUE),
            new Scalar.Reduce(
                membersAreLow ? Scalar.Reduction.MIN : Scalar.Reduction.MAX,
                some.names(),
                rest,
                member),
            new Scalar.Literal(membersAreLow ? Long.MAX_VALUE : Long.MIN_VALUE));
    return Optional.of(
        membersAreLow
            ? new ScalarInequality(outer, nearest, false)
            : new ScalarInequality(nearest, outer, false));
  }

  /** The same relation between two others. */
  Scalar between(Scalar left, Scalar right) {
    return strict
        ? Scalars.apply(ScalarOperator.LESS, left, right)
        : Scalars.not(Scalars.apply(ScalarOperator.LESS, right, left));
  }

  private static boolean readsNone(Scalar scalar, List<BoundName> names) {
    return Collections.disjoint(Scalars.freeNames(scalar), names);
  }
}
