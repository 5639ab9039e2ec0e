package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.Substitution;
import io.cutcheck.detect.linear.ClassifiedConjuncts;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.Lists;
import io.cutcheck.query.proof.Derivation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * For questions about quiet moments, such as "no update is in flight, and two replicas differ". The
 * regular conjuncts tie events into groups, which a cut has whole or not at all. Values that change
 * in the same groups move in lockstep, so all of them can be read from one process. The disjuncts
 * that then fold to false are dropped. Cost: one slice, and the formula's changes.
 */
public final class LockstepRule implements Rule<UnnormalisedGoal> {
  /** With no more cases, a pass for each costs less. */
  private static final int FEW_CASES = 8;

  /** No more local conditions than this make few groups. */
  private static final int FEW_LOCALS = 2;

  @Override
  public Optional<Conclusion> apply(UnnormalisedGoal goal, PlanningContext context) {
    List<Formula> conjuncts = FormulaFactory.conjuncts(goal.formula());
    List<Formula> regular = Lists.filter(conjuncts, LockstepRule::isRegular);
    if (regular.size() <= FEW_LOCALS && Lists.all(regular, Formula.Local.class::isInstance)
        || Lists.none(conjuncts, LockstepRule::hasManyCases)) {
      return Optional.empty();
    }
    // The checker makes its groups without the ticks of a skew too.
    EventOrder order = goal.order().withoutTicks();
    var ties = new ClassifiedConjuncts(regular, order, context.linearizer());
    EventOrder slice = ties.leastCut(context.meter()).flatMap(ties::slice).orElse(null);
    if (slice == null) {
      return Optional.of(Conclusion.refuted(Derivation.ELIMINATION));
    }
    context.chargePasses(order, SliceRule.PASSES);
    FormulaFactory formulas = context.formulas();
    var onSlice = new Substitution(formulas, new LockstepTerms(slice, context.meter())::replacing);
    List<Formula> rest = new ArrayList<>(conjuncts);
    context
        .terms()
        .forgettingSmallResults(
            () ->
                rest.replaceAll(
                    it -> hasManyCases(it) ? withoutFalseCases(it, onSlice, formulas) : it));
    if (IntStream.range(0, rest.size()).allMatch(at -> rest.get(at) == conjuncts.get(at))) {
      return Optional.empty();
    }
    Conclusion conclusion =
        rest.contains(Formula.FALSE)
            ? Conclusion.refuted(Derivation.BOUNDS)
            : context.solve(goal.about(formulas.all(rest)));
    return Optional.of(conclusion.under(Derivation.Lockstep::new));
  }

  private static Formula withoutFalseCases(
      Formula whole, Substitution onSlice, FormulaFactory formulas) {
    List<Formula> cases = FormulaFactory.disjuncts(whole);
    List<Formula> kept = Lists.filter(cases, it -> !Formula.FALSE.equals(onSlice.in(it)));
    return kept.size() == cases.size() ? whole : formulas.any(kept);
  }

  private static boolean isRegular(Formula conjunct) {
    return conjunct instanceof Formula.Local || InFlightSum.noneIn(conjunct) != null;
  }

  private static boolean hasManyCases(Formula conjunct) {
    List<Formula> cases = FormulaFactory.disjuncts(conjunct);
    return cases.size() > FEW_CASES || Lists.any(cases, it -> InFlightSum.someIn(it) != null);
  }
}
