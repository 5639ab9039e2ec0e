package io.cutcheck.verify.formula;

import io.cutcheck.verify.formula.JoinFormula.Constant;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A linear combination of formulas, no two of them alike. The constant is the weight of the formula
 * 1. Weights are exact, however large.
 */
final class Combination {
  /** With more parts than this, they are not compared with each other. */
  private static final int MOST_COMPARED = 32;

  private final Map<JoinFormula, BigInteger> weights = new LinkedHashMap<>();

  static Combination difference(JoinFormula left, JoinFormula right) {
    return new Combination().add(left, BigInteger.ONE).add(right, BigInteger.ONE.negate());
  }

  /** The formula itself, unless some of its parts cancel or merge. */
  static JoinFormula shortened(JoinFormula sum) {
    Combination all = difference(sum, Constant.FALSE);
    int apart =
        sum.operands().stream().mapToInt(it -> difference(it, Constant.FALSE).parts().size()).sum();
    return all.parts().size() < apart && all.fits() ? all.formula() : sum;
  }

  Combination add(JoinFormula formula, BigInteger weight) {
    List<JoinFormula> operands = formula.operands();
    Operator operator = formula instanceof Operation it ? it.operator() : null;
    if (formula instanceof Constant(long value)) {
      put(Constant.TRUE, weight.multiply(BigInteger.valueOf(value)));
    } else if (operator == Operator.ADD || operator == Operator.SUBTRACT) {
      add(operands.getFirst(), weight);
      add(operands.getLast(), operator == Operator.ADD ? weight : weight.negate());
    } else if (operator == Operator.MULTIPLY
        && operands.getFirst() instanceof Constant(long value)) {
      add(operands.getLast(), weight.multiply(BigInteger.valueOf(value)));
    } else if (operator == Operator.MULTIPLY
        && operands.getLast() instanceof Constant(long value)) {
      add(operands.getFirst(), weight.multiply(BigInteger.valueOf(value)));
    } else {
      merge(formula, weight);
    }
    return this;
  }

  private void merge(JoinFormula part, BigInteger weight) {
    for (JoinFormula other :
        part.hasAggregate() && weights.size() <= MOST_COMPARED ? parts() : List.<JoinFormula>of()) {
      if (NameMatch.alike(other, part)) {
        put(other, weight);
        return;
      }
      if (weightOf(other).equals(weight.negate())) {
        Optional<JoinFormula> rest =
            AggregateForms.less(part, other)
                .or(() -> AggregateForms.less(other, part).map(AggregateForms::negative));
        if (rest.isPresent()) {
          weights.remove(other);
          add(rest.get(), weight);
          return;
        }
      }
    }
    put(part, weight);
  }

  private void put(JoinFormula part, BigInteger weight) {
    weights.merge(part, weight, BigInteger::add);
    weights.remove(part, BigInteger.ZERO);
  }

  /** Without the constant. */
  List<JoinFormula> parts() {
    return weights.keySet().stream().filter(it -> !(it instanceof Constant)).toList();
  }

  BigInteger weightOf(JoinFormula part) {
    return weights.getOrDefault(part, BigInteger.ZERO);
  }

  boolean isZero() {
    return weights.isEmpty();
  }

  /** Whether it can be written as a short formula, with weights that have room to be negated. */
  boolean fits() {
    return weights.size() <= MOST_COMPARED
        && weights.values().stream().allMatch(it -> it.bitLength() < Long.SIZE - 1);
  }

  private JoinFormula formula() {
    return side(-1).equals(Constant.FALSE)
        ? side(1)
        : JoinFormula.of(Operator.SUBTRACT, side(1), side(-1));
  }

  /** The sum of the parts whose weights have this sign, each times its weight's magnitude. */
  JoinFormula side(int sign) {
    return weights.keySet().stream()
        .filter(it -> weightOf(it).signum() == sign)
        .map(it -> times(weightOf(it).abs().longValueExact(), it))
        .reduce((sum, it) -> JoinFormula.of(Operator.ADD, sum, it))
        .orElse(Constant.FALSE);
  }

  private static JoinFormula times(long factor, JoinFormula part) {
    if (part instanceof Constant) {
      return new Constant(factor);
    }
    return factor == 1 ? part : JoinFormula.of(Operator.MULTIPLY, new Constant(factor), part);
  }
}
