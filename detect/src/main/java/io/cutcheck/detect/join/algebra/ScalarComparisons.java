package io.cutcheck.detect.join.algebra;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Builds comparisons, and recognises those that only ask whether some member exists, such as {@code
 * count(...) > 0} or {@code max(...) > x}. As an {@code any}, they can become part of a join.
 */
final class ScalarComparisons {
  private ScalarComparisons() {}

  static Scalar equal(Scalar left, Scalar right) {
    if (isCount(left) && right.equals(Scalar.Literal.FALSE)) {
      return Scalars.not(isPositive(left));
    }
    if (isCount(right) && left.equals(Scalar.Literal.FALSE)) {
      return equal(right, left);
    }
    return Scalars.apply(ScalarOperator.EQUAL, left, right);
  }

  static Scalar less(Scalar left, Scalar right) {
    if (isCount(right) && left.equals(Scalar.Literal.FALSE)) {
      return isPositive(right);
    }
    if (isCount(left) && right.equals(Scalar.Literal.TRUE)) {
      return Scalars.not(isPositive(left));
    }
    if (!Scalars.hasAggregate(left)) {
      return byMembers(right, true, value -> Scalars.apply(ScalarOperator.LESS, left, value));
    }
    return Scalars.hasAggregate(right)
        ? Scalars.apply(ScalarOperator.LESS, left, right)
        : byMembers(left, false, value -> Scalars.apply(ScalarOperator.LESS, value, right));
  }

  /**
   * A test that only gains from a greater value, or else from a lesser. If the value is a maximum
   * or a minimum, give or take plain terms, some member or every member must pass it.
   */
  private static Scalar byMembers(Scalar value, boolean gains, UnaryOperator<Scalar> test) {
    if (value instanceof Scalar.Reduce extreme
        && (extreme.reduction() == Scalar.Reduction.MAX
            || extreme.reduction() == Scalar.Reduction.MIN)) {
      return gains == (extreme.reduction() == Scalar.Reduction.MAX)
          ? someMemberOrZero(extreme, member -> byMembers(member, gains, test))
          : Scalars.not(
              someMemberOrZero(extreme, member -> Scalars.not(byMembers(member, gains, test))));
    }
    if (value instanceof Scalar.Apply(ScalarOperator operator, List<Scalar> terms)
        && (operator == ScalarOperator.ADD || operator == ScalarOperator.SUBTRACT)) {
      Scalar first = terms.getFirst();
      Scalar last = terms.getLast();
      if (Scalars.hasAggregate(first) && !Scalars.hasAggregate(last)) {
        return byMembers(first, gains, it -> test.apply(Scalars.apply(operator, it, last)));
      }
      if (Scalars.hasAggregate(last) && !Scalars.hasAggregate(first)) {
        return byMembers(
            last,
            gains == (operator == ScalarOperator.ADD),
            it -> test.apply(Scalars.apply(operator, first, it)));
      }
    }
    return test.apply(value);
  }

  /** Over no members an extreme is 0, which may pass the test too. */
  private static Scalar someMemberOrZero(Scalar.Reduce extreme, UnaryOperator<Scalar> test) {
    Scalar zeroPasses = test.apply(new Scalar.Literal(0));
    if (!zeroPasses.equals(Scalar.Literal.FALSE)
        && extreme.conditions().stream().anyMatch(Scalars::hasAggregate)) {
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
    return Scalars.exists(
        reduce.names(), Stream.concat(reduce.conditions().stream(), Stream.of(condition)).toList());
  }

  private static Scalar isPositive(Scalar count) {
    return count instanceof Scalar.Reduce sum ? someMember(sum, isPositive(sum.body())) : count;
  }

  /** A sum of counts is one too. */
  private static boolean isCount(Scalar scalar) {
    return scalar instanceof Scalar.Reduce reduce
        && reduce.reduction() == Scalar.Reduction.SUM
        && (reduce.body().equals(Scalar.Literal.TRUE) || isCount(reduce.body()));
  }
}
