package io.cutcheck.verify.formula;

import io.cutcheck.query.Lists;
import io.cutcheck.verify.column.ValueTest;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Apply;
import io.cutcheck.verify.formula.JoinFormula.Constant;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Makes {@code and} and {@code or} with as many conjuncts as it can, since only those find rows.
 */
final class ConditionForms {
  /** With more conjuncts than this, they are not compared with each other. */
  private static final int MOST_COMPARED = 32;

  private ConditionForms() {}

  /** A choice between two conditions. */
  static JoinFormula choice(JoinFormula test, JoinFormula then, JoinFormula otherwise) {
    if (then instanceof Constant(long value)) {
      return value == 0
          ? both(List.of(test.negated(), otherwise))
          : either(List.of(test, otherwise));
    }
    return otherwise instanceof Constant
        ? choice(test.negated(), otherwise, then)
        : JoinFormula.of(Operator.CHOICE, test, then, otherwise);
  }

  /** The conjuncts of a condition. Those that all sides of an {@code or} have come out of it. */
  static List<JoinFormula> factored(JoinFormula condition) {
    List<List<JoinFormula>> sides =
        Lists.map(condition.parts(Operator.OR), it -> it.parts(Operator.AND));
    if (sides.size() < 2 || sides.getFirst().size() > MOST_COMPARED) {
      return List.of(condition);
    }
    List<JoinFormula> shared = new ArrayList<>(sides.getFirst());
    sides.forEach(shared::retainAll);
    JoinFormula rest = either(Lists.map(sides, it -> both(NameMatch.except(it, shared))));
    shared.addAll(rest.parts(Operator.AND));
    return shared;
  }

  static JoinFormula either(List<JoinFormula> options) {
    return both(Lists.map(options, JoinFormula::negated)).negated();
  }

  /** A conjunction, in which each two that bound one thing from both sides are one equation. */
  static JoinFormula both(List<JoinFormula> operands) {
    List<JoinFormula> parts =
        new ArrayList<>(JoinFormula.junction(Operator.AND, operands).parts(Operator.AND));
    for (int late = parts.size() - 1; late > 0 && late < MOST_COMPARED; late--) {
      for (int early = 0; early < late; early++) {
        Optional<JoinFormula> one = together(parts.get(early), parts.get(late));
        if (one.isPresent()) {
          parts.set(early, one.get());
          parts.remove(late);
          break;
        }
      }
    }
    return parts.contains(Constant.FALSE)
        ? Constant.FALSE
        : JoinFormula.junction(Operator.AND, parts);
  }

  private static Optional<JoinFormula> together(JoinFormula one, JoinFormula other) {
    if (one instanceof Operation(Operator first, List<JoinFormula> sides)
        && other instanceof Operation(Operator second, List<JoinFormula> others)) {
      if (first == Operator.LESS && second == Operator.AT_MOST) {
        return together(other, one);
      } else if (first == Operator.AT_MOST
          && (second == Operator.LESS || second == Operator.AT_MOST)) {
        // Each says that something is at most 0. If those two add up to 0, both are 0.
        Combination total =
            Combination.difference(sides.getFirst(), sides.getLast())
                .add(new Operation(Operator.SUBTRACT, others), BigInteger.ONE)
                .add(new Constant(second == Operator.LESS ? 1 : 0), BigInteger.ONE);
        return total.isZero()
            ? Optional.of(new Operation(Operator.EQUAL, sides))
            : Optional.empty();
      } else if (first == Operator.NOT
          && second == Operator.NOT
          && sides.getFirst() instanceof Apply a
          && others.getFirst() instanceof Apply b) {
        return amongBoth(a, b).map(JoinFormula::negated);
      } else if (first == Operator.NOT
          && sides.getFirst() instanceof Aggregate a
          && a.fold() == Fold.ANY
          && second == Operator.NOT
          && others.getFirst() instanceof Aggregate b
          && b.fold() == Fold.ANY) {
        return NameMatch.of(b.members().names(), a.members().names())
            .flatMap(it -> ofAll(a.members(), it.in(b.members().conjuncts())));
      }
    }
    return Optional.empty();
  }

  /** The same for what two quantifiers ask of all their members, if those are the same. */
  private static Optional<JoinFormula> ofAll(Block exceptions, List<JoinFormula> others) {
    List<JoinFormula> own = NameMatch.except(exceptions.conjuncts(), others);
    List<JoinFormula> theirs = NameMatch.except(others, exceptions.conjuncts());
    Block members = new Block(exceptions.names(), NameMatch.except(exceptions.conjuncts(), own));
    return own.size() != 1 || theirs.size() != 1
        ? Optional.empty()
        : together(own.getFirst().negated(), theirs.getFirst().negated())
            .map(it -> JoinFormula.any(members.and(Block.of(it.negated()))).negated());
  }

  /** Two tests of one thing for listed values, as a test for the values of either. */
  private static Optional<JoinFormula> amongBoth(Apply one, Apply other) {
    long[] own = listedBy(one);
    long[] theirs = listedBy(other);
    if (own.length == 0 || theirs.length == 0 || !one.operand().equals(other.operand())) {
      return Optional.empty();
    }
    long[] all = LongStream.concat(LongStream.of(own), LongStream.of(theirs)).toArray();
    return Optional.of(new Apply(ValueTest.among(all), one.operand(), 0, 1));
  }

  /** Empty for any other function. */
  private static long[] listedBy(Apply apply) {
    if (!(apply.function() instanceof ValueTest test) || test.isNegated()) {
      return new long[0];
    }
    if (test.only() != null) {
      return test.only().toLongArray();
    }
    return test.least() == test.greatest() ? new long[] {test.least()} : new long[0];
  }
}
