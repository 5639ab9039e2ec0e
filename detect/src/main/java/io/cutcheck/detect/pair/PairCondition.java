package io.cutcheck.detect.pair;

import io.cutcheck.detect.formula.Footprint;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.query.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A conjunction that asks for two intervals at once. */
public sealed interface PairCondition {
  /** Two local conditions or sets of messages, and nothing that relates them. */
  record Plain(Formula first, Formula second) implements PairCondition {}

  /**
   * Two processes, each with a guard or null, and comparisons between them.
   *
   * @param relations conjuncts that read both processes
   * @param values all that the relations read
   */
  record Related(
      int first,
      StepFunction firstGuard,
      int second,
      StepFunction secondGuard,
      List<Formula> relations,
      List<StepFunction> values)
      implements PairCondition {}

  /** Empty if the conjunction has some other shape. */
  static Optional<PairCondition> of(
      Formula conjunction, FormulaFactory formulas, Linearizer linearizer) {
    int mostParts = 200;
    List<Formula> parts = FormulaFactory.conjuncts(conjunction);
    if (parts.size() == 2 && Intervals.canHold(parts.get(0)) && Intervals.canHold(parts.get(1))) {
      return Optional.of(new Plain(parts.get(0), parts.get(1)));
    }
    List<StepFunction> guards = new ArrayList<>(2);
    List<Formula> relations = new ArrayList<>(1);
    List<StepFunction> values = new ArrayList<>(2);
    for (Formula part : parts) {
      if (part instanceof Formula.Local(StepFunction holds)) {
        guards.add(holds);
      } else if (betweenTwo(part, formulas, linearizer) instanceof Formula.Compare compare) {
        relations.add(compare);
        values.add((StepFunction) compare.left());
        values.add((StepFunction) compare.right());
      } else if (Footprint.of(part, mostParts).orElse(null) instanceof List<StepFunction> read) {
        relations.add(part);
        values.addAll(read);
      } else {
        return Optional.empty();
      }
      if (guards.size() > 2 || values.size() > mostParts) {
        return Optional.empty();
      }
    }
    return values.isEmpty() ? Optional.empty() : related(guards, relations, values);
  }

  /** The formula as a comparison of one process's value with another's, or null. */
  private static Formula betweenTwo(
      Formula formula, FormulaFactory formulas, Linearizer linearizer) {
    if (formula instanceof Formula.Compare(_, StepFunction _, StepFunction _)) {
      return formula;
    }
    if (formula instanceof Formula.Compare(_, InFlightSum flight, _)
        && linearizer.endpointsOf(flight) > 2) {
      return null;
    }
    LinearConstraint linear =
        linearizer.of(formula).filter(sum -> sum.parts().size() == 2).orElse(null);
    if (linear == null) {
      return null;
    }
    Term rest = formulas.terms().minus(new Term.Constant(linear.bound()), linear.parts().get(1));
    Relation relation = linear.exact() ? Relation.EQUAL : Relation.AT_LEAST;
    return new Formula.Compare(relation, linear.parts().get(0), rest);
  }

  private static Optional<PairCondition> related(
      List<StepFunction> guards, List<Formula> relations, List<StepFunction> values) {
    int first = values.getFirst().process();
    int second = -1;
    for (StepFunction value : values) {
      if (value.process() != first && second >= 0 && value.process() != second) {
        return Optional.empty();
      }
      second = value.process() == first ? second : value.process();
    }
    StepFunction firstGuard = null;
    StepFunction secondGuard = null;
    for (StepFunction guard : guards) {
      if (guard.process() == first) {
        firstGuard = guard;
      } else if (guard.process() == second) {
        secondGuard = guard;
      } else {
        return Optional.empty();
      }
    }
    return second < 0
        ? Optional.empty()
        : Optional.of(new Related(first, firstGuard, second, secondGuard, relations, values));
  }
}
