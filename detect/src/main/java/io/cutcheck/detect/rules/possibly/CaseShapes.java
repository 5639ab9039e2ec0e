package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.Subformulas;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Relation;
import java.util.stream.Stream;

/**
 * Tells from the shape of a disjunct whether halving the cuts is likely to beat the other rules.
 */
public final class CaseShapes {
  /** With no more cases, those that have an exact method are left to it. */
  private static final int FEW_CASES = 32;

  private static final int CASES_PER_PROCESS = 4;

  private CaseShapes() {}

  /** The most passes that {@link BoxRule} first spends on one of so many cases. */
  static int passesFor(Formula disjunct, int cases, int processes) {
    if (disjunct instanceof Formula.Truth || AnyIntervalRule.takes(disjunct)) {
      return 0;
    }
    if (Lists.all(
            FormulaFactory.conjuncts(disjunct),
            it -> it instanceof Formula.Compare(_, InFlightSum _, Term.Constant _))
        && cases <= CASES_PER_PROCESS * processes) {
      return 0;
    }
    if (hasExactMethod(disjunct)) {
      // A process's own messages bound its inbox more quickly.
      boolean readsMessages =
          disjunct instanceof Formula.Compare(_, Term left, Term right)
              && Stream.of(left, right)
                  .flatMap(it -> TermFactory.addends(it).stream())
                  .anyMatch(it -> it.term() instanceof InFlightSum);
      return cases > (readsMessages ? CASES_PER_PROCESS * processes : FEW_CASES) ? 1 : 0;
    }
    // Flows are good at a few wide sums.
    return cases <= FEW_CASES && hasWideSum(disjunct)
        ? EngineLimits.BOX_PASSES_ON_WIDE_SUMS
        : EngineLimits.BOX_PASSES;
  }

  private static boolean hasWideSum(Formula disjunct) {
    return Lists.any(
        FormulaFactory.conjuncts(disjunct),
        it ->
            it instanceof Formula.Compare(_, Term left, Term right)
                && InFlightSum.noneIn(it) == null
                && InFlightSum.someIn(it) == null
                && (isOfWideSum(left) || isOfWideSum(right)));
  }

  private static boolean isOfWideSum(Term term) {
    return Linearizer.isWideSum(term) || Lists.any(Subformulas.of(term), Linearizer::isWideSum);
  }

  /** Whether elimination or one flow decides it. */
  public static boolean hasExactMethod(Formula disjunct) {
    return FormulaFactory.conjuncts(disjunct).stream().allMatch(Formula.Local.class::isInstance)
        || disjunct instanceof Formula.Compare(_, Term left, Term right)
            && Linearizer.isLinearSum(left)
            && Linearizer.isLinearSum(right);
  }

  /** Bounds say little about that, and the search visits cuts far more quickly. */
  static boolean asksForExactSum(Formula formula) {
    return Lists.any(
        FormulaFactory.conjuncts(formula),
        it ->
            it instanceof Formula.Compare(Relation relation, _, _)
                && relation == Relation.EQUAL
                && hasWideSum(it));
  }
}
