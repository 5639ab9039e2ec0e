package io.cutcheck.detect.pair;

import io.cutcheck.detect.formula.Footprint;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.Formulas;
import io.cutcheck.detect.formula.Linear;
import io.cutcheck.detect.formula.Linears;
import io.cutcheck.detect.formula.Steps;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.query.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A conjunction that asks for two intervals at once. */
public sealed interface TwoSided {
  /** Two local conditions or sets of messages, and nothing that relates them. */
  record Plain(Formula first, Formula second) implements TwoSided {}

  /**
   * Two processes, each with a guard or null, and comparisons between them.
   *
   * @param relations conjuncts that read both processes
   * @param values all that the relations read
   */
  record Related(
      int first,
      Steps firstGuard,
      int second,
      Steps secondGuard,
      List<Formula> relations,
      List<Steps> values)
      implements TwoSided {}

  /** Empty if the conjunction has some other shape. */
  static Optional<TwoSided> of(Formula conjunction, Formulas formulas, Linears linears) {
    int mostParts = 200;
    List<Formula> parts = Formulas.conjuncts(conjunction);
    if (parts.size() == 2 && Intervals.canHold(parts.get(0)) && Intervals.canHold(parts.get(1))) {
      return Optional.of(new Plain(parts.get(0), parts.get(1)));
    }
    List<Steps> guards = new ArrayList<>(2);
    List<Formula> relations = new ArrayList<>(1);
    List<Steps> values = new ArrayList<>(2);
    for (Formula part : parts) {
      if (part instanceof Formula.Local(Steps holds)) {
        guards.add(holds);
      } else if (betweenTwo(part, formulas, linears) instanceof Formula.Compare compare) {
        relations.add(compare);
        values.add((Steps) compare.left());
        values.add((Steps) compare.right());
      } else if (Footprint.of(part, mostParts).orElse(null) instanceof List<Steps> read) {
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
  private static Formula betweenTwo(Formula formula, Formulas formulas, Linears linears) {
    if (formula instanceof Formula.Compare(_, Steps _, Steps _)) {
      return formula;
    }
    Linear linear = linears.of(formula).filter(sum -> sum.parts().size() == 2).orElse(null);
    if (linear == null) {
      return null;
    }
    Term rest = formulas.terms().minus(new Term.Constant(linear.bound()), linear.parts().get(1));
    Relation relation = linear.exact() ? Relation.EQUAL : Relation.AT_LEAST;
    return new Formula.Compare(relation, linear.parts().get(0), rest);
  }

  private static Optional<TwoSided> related(
      List<Steps> guards, List<Formula> relations, List<Steps> values) {
    int first = values.getFirst().process();
    int second = -1;
    for (Steps value : values) {
      if (value.process() != first && second >= 0 && value.process() != second) {
        return Optional.empty();
      }
      second = value.process() == first ? second : value.process();
    }
    Steps firstGuard = null;
    Steps secondGuard = null;
    for (Steps guard : guards) {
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
