package io.cutcheck.detect.join.algebra;

import io.cutcheck.query.Lists;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Builds comparisons, and recognises those that only ask whether some member exists, such as {@code
 * max(...) > x}. As an {@code any}, they can become part of a join.
 */
final class ScalarComparisons {
  private static final int MOST_NESTED_EXTREMES = 4;
  private static final int MOST_NESTED_AGGREGATES = 12;

  private ScalarComparisons() {}

  static Scalar equal(Scalar left, Scalar right) {
    return areTwoExtremes(aggregatesIn(left, right))
        ? Scalars.and(List.of(Scalars.not(less(left, right)), Scalars.not(less(right, left))))
        : Scalars.apply(ScalarOperator.EQUAL, left, right);
  }

  static Scalar less(Scalar left, Scalar right) {
    List<Scalar> aggregates = aggregatesIn(left, right);
    if (aggregates.size() > 1 && !areTwoExtremes(aggregates) && !isOneSmallNest(aggregates)) {
      return Scalars.apply(ScalarOperator.LESS, left, right);
    }
    return byMembers(
        left,
        false,
        low -> byMembers(right, true, high -> Scalars.apply(ScalarOperator.LESS, low, high)));
  }

  /** That a count has some member, if the condition is false without one; otherwise true. */
  static Scalar memberNeededBy(Scalar condition) {
    boolean negated = condition instanceof Scalar.Apply it && it.operator() == ScalarOperator.NOT;
    if ((negated ? Scalars.not(condition) : condition)
        instanceof Scalar.Apply(ScalarOperator operator, List<Scalar> sides)) {
      for (Scalar count : Lists.filter(sides, ScalarComparisons::isCount)) {
        List<Scalar> empty = Lists.map(sides, it -> it == count ? Scalar.Literal.FALSE : it);
        if (Scalars.apply(operator, empty).equals(new Scalar.Literal(negated ? 1 : 0))) {
          return someMember((Scalar.Reduce) count, Scalar.Literal.TRUE);
        }
      }
    }
    return Scalar.Literal.TRUE;
  }

  /** As in a spread. Each extreme doubles a test, and copies any other aggregate in it. */
  private static boolean areTwoExtremes(List<Scalar> aggregates) {
    return aggregates.size() == 2 && Lists.all(aggregates, ScalarComparisons::isExtreme);
  }

  /** Extremes double the test inside a nest too. Counting all that is in it counts those copies. */
  private static boolean isOneSmallNest(List<Scalar> aggregates) {
    return aggregates.size() <= MOST_NESTED_AGGREGATES
        && aggregates.stream().filter(ScalarComparisons::isExtreme).count() <= MOST_NESTED_EXTREMES
        && aggregatesIn(aggregates.getFirst(), Scalar.Literal.TRUE).size() == aggregates.size();
  }

  /** Outermost first. */
  private static List<Scalar> aggregatesIn(Scalar left, Scalar right) {
    if (!Scalars.hasAggregate(left) && !Scalars.hasAggregate(right)) {
      return List.of();
    }
    return Stream.concat(Scalars.parts(left), Scalars.parts(right))
        .filter(Scalar.Reduce.class::isInstance)
        .toList();
  }

  private static boolean isExtreme(Scalar scalar) {
    return scalar instanceof Scalar.Reduce(Scalar.Reduction reduction, _, _, _)
        && (reduction == Scalar.Reduction.MAX || reduction == Scalar.Reduction.MIN);
  }

  /**
   * A test that only gains from a greater value, or else from a lesser. If the value is a maximum
   * or a minimum, give or take plain terms, some member or every member must pass it.
   */
  private static Scalar byMembers(Scalar value, boolean gains, UnaryOperator<Scalar> test) {
    if (value instanceof Scalar.Reduce extreme && isExtreme(extreme)) {
      return gains == (extreme.reduction() == Scalar.Reduction.MAX)
          ? someMemberOrZero(extreme, member -> byMembers(member, gains, test))
          : Scalars.not(
              someMemberOrZero(extreme, member -> Scalars.not(byMembers(member, gains, test))));
    }
    if (value instanceof Scalar.Apply(ScalarOperator operator, List<Scalar> terms)
        && (operator == ScalarOperator.ADD || operator == ScalarOperator.SUBTRACT)) {
      return byMembers(
          terms.getFirst(),
          gains,
          first ->
              byMembers(
                  terms.getLast(),
                  gains == (operator == ScalarOperator.ADD),
                  last -> test.apply(Scalars.apply(operator, first, last))));
    }
    return test.apply(value);
  }

  /** Over no members an extreme is 0, which may pass the test too. */
  private static Scalar someMemberOrZero(Scalar.Reduce extreme, UnaryOperator<Scalar> test) {
    Scalar zeroPasses = test.apply(new Scalar.Literal(0));
    if (!zeroPasses.equals(Scalar.Literal.FALSE)
        && Lists.any(extreme.conditions(), Scalars::hasAggregate)) {
      return asWritten(extreme, test);
    }
    Scalar empty = Scalars.not(someMember(extreme, Scalar.Literal.TRUE));
    return Scalars.apply(
        ScalarOperator.OR,
        someMember(extreme, test.apply(extreme.body())),
        Scalars.and(List.of(zeroPasses, empty)));
  }

  /** Copying conditions that have aggregates of their own could double the query at each level. */
  private static Scalar asWritten(Scalar.Reduce extreme, UnaryOperator<Scalar> test) {
    return test.apply(new Scalar.Apply(ScalarOperator.MAX, List.of(extreme)));
  }

  private static Scalar someMember(Scalar.Reduce reduce, Scalar condition) {
    return Scalars.exists(reduce.names(), Lists.concat(reduce.conditions(), List.of(condition)));
  }

  static boolean isCount(Scalar scalar) {
    return scalar instanceof Scalar.Reduce reduce
        && reduce.reduction() == Scalar.Reduction.SUM
        && reduce.body().equals(Scalar.Literal.TRUE);
  }
}
