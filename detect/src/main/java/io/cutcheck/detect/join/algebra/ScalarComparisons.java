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
      return Scalars.not(someMember((Scalar.Reduce) left, Scalar.Literal.TRUE));
    }
    if (isCount(right) && left.equals(Scalar.Literal.FALSE)) {
      return equal(right, left);
    }
    return Scalars.apply(ScalarOperator.EQUAL, left, right);
  }

  static Scalar less(Scalar left, Scalar right) {
    if (isCount(right) && left.equals(Scalar.Literal.FALSE)) {
      return someMember((Scalar.Reduce) right, Scalar.Literal.TRUE);
    }
    if (isCount(left) && right.equals(Scalar.Literal.TRUE)) {
      return Scalars.not(someMember((Scalar.Reduce) left, Scalar.Literal.TRUE));
    }
    if (isExtreme(right, Scalar.Reduction.MAX, left)) {
      return someMemberOrZero((Scalar.Reduce) right, value -> less(left, value));
    }
    if (isExtreme(left, Scalar.Reduction.MIN, right)) {
      return someMemberOrZero((Scalar.Reduce) left, value -> less(value, right));
    }
    if (isExtreme(left, Scalar.Reduction.MAX, right)) {
      return Scalars.not(
          someMemberOrZero((Scalar.Reduce) left, value -> Scalars.not(less(value, right))));
    }
    if (isExtreme(right, Scalar.Reduction.MIN, left)) {
      return Scalars.not(
          someMemberOrZero((Scalar.Reduce) right, value -> Scalars.not(less(left, value))));
    }
    return Scalars.apply(ScalarOperator.LESS, left, right);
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

  private static boolean isExtreme(Scalar side, Scalar.Reduction reduction, Scalar otherSide) {
    return side instanceof Scalar.Reduce reduce
        && reduce.reduction() == reduction
        && !Scalars.hasAggregate(otherSide);
  }

  private static boolean isCount(Scalar scalar) {
    return scalar instanceof Scalar.Reduce reduce
        && reduce.reduction() == Scalar.Reduction.SUM
        && reduce.body().equals(Scalar.Literal.TRUE);
  }
}
