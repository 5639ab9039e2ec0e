package io.cutcheck.verify.formula;

import io.cutcheck.query.Relation;
import io.cutcheck.verify.column.ValueTest;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Apply;
import io.cutcheck.verify.formula.JoinFormula.Attribute;
import io.cutcheck.verify.formula.JoinFormula.Constant;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Read;
import java.math.BigInteger;
import java.util.List;

/**
 * Makes comparisons of integers in the form that is cheapest to join. One that comes down to a test
 * of a single value becomes a table, or a quantifier, where it can.
 */
record ComparisonForms(ReadBuilder reads) {
  JoinFormula of(Relation relation, JoinFormula left, JoinFormula right) {
    Combination gap = Combination.difference(left, right);
    List<JoinFormula> parts = gap.parts();
    long constant = gap.weightOf(Constant.TRUE).longValue();
    if (gap.fits() && parts.isEmpty()) {
      return new Constant(test(relation, 0, true).applyAsLong(constant));
    }
    if (gap.fits()
        && parts.size() == 1
        && gap.weightOf(parts.getFirst()).abs().equals(BigInteger.ONE)) {
      boolean isOnLeft = gap.weightOf(parts.getFirst()).signum() > 0;
      return bounded(
          isOnLeft ? relation : converse(relation),
          parts.getFirst(),
          isOnLeft ? -constant : constant);
    }
    // A table can be hashed by one side of "a == b + 1", but by no side of "a - b == 1".
    boolean isOneSided = isNumber(left) || isNumber(right);
    if (gap.fits() && isOneSided && withoutMargin(relation, constant) instanceof Relation other) {
      gap.add(new Constant(-constant), BigInteger.ONE);
      return plain(other, gap.side(1), gap.side(-1));
    }
    return gap.fits() && isOneSided && (constant == 0 || converse(relation) == relation)
        ? plain(relation, gap.side(1), gap.side(-1))
        : plain(relation, left, right);
  }

  private static boolean isNumber(JoinFormula side) {
    return Combination.difference(side, Constant.FALSE).parts().isEmpty();
  }

  /**
   * For integers, {@code x - 1 >= 0} is {@code x > 0}. Null if no relation makes up for the
   * constant.
   */
  private static Relation withoutMargin(Relation relation, long constant) {
    return switch (relation) {
      case AT_LEAST -> constant == -1 ? Relation.GREATER : null;
      case LESS -> constant == -1 ? Relation.AT_MOST : null;
      case GREATER -> constant == 1 ? Relation.AT_LEAST : null;
      case AT_MOST -> constant == 1 ? Relation.LESS : null;
      case EQUAL, NOT_EQUAL -> null;
    };
  }

  private JoinFormula bounded(Relation relation, JoinFormula value, long bound) {
    ValueTest test = test(relation, bound, true);
    JoinFormula limit = new Constant(bound);
    List<JoinFormula> operands = value.operands();
    JoinFormula atZero = new Constant(test.applyAsLong(0));
    JoinFormula above = new Constant(test.applyAsLong(1));
    boolean isLevel = bound <= 1 && test.applyAsLong(1) == test.applyAsLong(2);
    return switch (value) {
      case Attribute _ -> new Apply(test, value, 0, 1);
      case Read it -> reads.tested(it, test).orElseGet(() -> plain(relation, value, limit));
      case Aggregate it when it.fold() == Fold.SUM && it.value().equals(Constant.TRUE) && isLevel ->
          ConditionForms.choice(AggregateForms.any(it.members()), above, atZero);
      case Aggregate it when it.fold() == Fold.ANY -> ConditionForms.choice(it, above, atZero);
      case Aggregate it when it.fold() != Fold.SUM && converse(relation) != relation ->
          ofExtreme(relation, it, bound);
      case Operation it when it.operator() == Operator.ABS && isLevel ->
          ConditionForms.choice(
              of(Relation.NOT_EQUAL, operands.getFirst(), Constant.FALSE), above, atZero);
      case Operation it
          when it.operator() == Operator.CHOICE
              && (operands.get(1) instanceof Constant || operands.getLast() instanceof Constant) ->
          ConditionForms.choice(
              operands.getFirst(),
              of(relation, operands.get(1), limit),
              of(relation, operands.getLast(), limit));
      default -> plain(relation, value, limit);
    };
  }

  /**
   * One member can take an extreme past a bound. Without members it is 0, which must fall short.
   */
  private JoinFormula ofExtreme(Relation relation, Aggregate extreme, long bound) {
    boolean wantsLarge = relation == Relation.GREATER || relation == Relation.AT_LEAST;
    Relation past = wantsLarge == (extreme.fold() == Fold.MAX) ? relation : relation.opposite();
    Block members = extreme.members();
    if (test(past, bound, true).applyAsLong(0) != 0
        && !AggregateForms.any(members).equals(Constant.TRUE)) {
      return plain(relation, extreme, new Constant(bound));
    }
    JoinFormula some =
        AggregateForms.any(members.and(Block.of(of(past, extreme.value(), new Constant(bound)))));
    return past == relation ? some : some.negated();
  }

  /** The values that stand in this relation to the bound; or else those to which it does. */
  static ValueTest test(Relation relation, long bound, boolean isOnRight) {
    ValueTest upTo = ValueTest.between(Long.MIN_VALUE, bound);
    ValueTest from = ValueTest.between(bound, Long.MAX_VALUE);
    return switch (relation) {
      case EQUAL -> ValueTest.between(bound, bound);
      case AT_MOST -> isOnRight ? upTo : from;
      case AT_LEAST -> isOnRight ? from : upTo;
      case NOT_EQUAL, LESS, GREATER -> test(relation.opposite(), bound, isOnRight).negated();
    };
  }

  /** The relation in which the right side then stands to the left. */
  private static Relation converse(Relation relation) {
    return switch (relation) {
      case EQUAL -> relation;
      case AT_MOST -> Relation.AT_LEAST;
      case AT_LEAST -> Relation.AT_MOST;
      case NOT_EQUAL, LESS, GREATER -> converse(relation.opposite()).opposite();
    };
  }

  private static JoinFormula plain(Relation relation, JoinFormula left, JoinFormula right) {
    // Names of processes are only compared for equality, which their numbers show as well.
    if (left instanceof Apply(ReadBuilder.ProcessName _, JoinFormula one, _, _)
        && right instanceof Apply(ReadBuilder.ProcessName _, JoinFormula other, _, _)) {
      return plain(relation, one, other);
    }
    return switch (relation) {
      case EQUAL -> JoinFormula.of(Operator.EQUAL, left, right);
      case LESS -> JoinFormula.of(Operator.LESS, left, right);
      case AT_MOST -> JoinFormula.of(Operator.AT_MOST, left, right);
      case NOT_EQUAL, GREATER, AT_LEAST -> plain(relation.opposite(), left, right).negated();
    };
  }
}
