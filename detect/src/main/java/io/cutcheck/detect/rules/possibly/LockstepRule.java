package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.Substitution;
import io.cutcheck.detect.limits.EngineLimits;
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
import java.util.function.BooleanSupplier;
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
    Formula formula = goal.formula();
    boolean byCases =
        formula instanceof Formula.Any
            || EqualCounters.among(FormulaFactory.conjuncts(formula)).isPresent();
    return byCases
        ? caseByCase(FormulaFactory.disjuncts(formula), context)
            .map(rest -> decide(goal.about(rest)))
        : onSlice(goal, context);
  }

  private static Conclusion decide(UnnormalisedGoal rest) {
    Conclusion conclusion =
        Formula.FALSE.equals(rest.formula())
            ? Conclusion.refuted(Derivation.BOUNDS)
            : rest.context().solve(rest);
    return conclusion.under(Derivation.Lockstep::new);
  }

  /**
   * Each case has groups of its own, which take no pass over the run. Nothing if none is dropped.
   */
  private static Optional<Formula> caseByCase(List<Formula> cases, PlanningContext context) {
    BooleanSupplier hasSteps = context.withinPasses(EngineLimits.LOCKSTEP_PASSES);
    List<Formula> kept = new ArrayList<>();
    int misses = 0;
    for (Formula each : cases) {
      boolean tries =
          misses < FEW_CASES
              && hasSteps.getAsBoolean()
              && CaseTies.areMadeBy(FormulaFactory.conjuncts(each));
      if (tries && isFalseByItsOwnTies(each, context)) {
        misses--;
      } else {
        kept.add(each);
        misses += tries ? 1 : 0;
      }
    }
    return kept.size() == cases.size()
        ? Optional.empty()
        : Optional.of(context.formulas().any(kept));
  }

  private static boolean isFalseByItsOwnTies(Formula formula, PlanningContext context) {
    var ties = new CaseTies(FormulaFactory.conjuncts(formula), context.trace(), context.meter());

    // What is built for one case is dropped with it.
    var formulas = new FormulaFactory(context.meter(), context.trace().events().count());
    var terms = new LockstepTerms(context.trace(), ties::groupOf, formulas);
    return ties.isImpossible()
        || Formula.FALSE.equals(new Substitution(formulas, terms::replacing).in(formula));
  }

  private static Optional<Conclusion> onSlice(UnnormalisedGoal goal, PlanningContext context) {
    List<Formula> conjuncts = FormulaFactory.conjuncts(goal.formula());
    List<Formula> regular = Lists.filter(conjuncts, LockstepRule::isRegular);
    if (regular.size() <= FEW_LOCALS && Lists.all(regular, Formula.Local.class::isInstance)
        || Lists.none(conjuncts, LockstepRule::hasManyCases)) {
      return Optional.empty();
    }
    // The checker makes its groups without the ticks of a skew too.
    EventOrder order = goal.order().withoutTicks();
    var ties = new ClassifiedConjuncts(regular, order, context.linearizer());
    Optional<int[]> least = ties.leastCut(context.meter());
    if (order == goal.order()
        && least.filter(it -> context.isTrue(goal.formula(), it)).isPresent()) {
      return least.map(Conclusion::witness);
    }
    EventOrder slice = least.flatMap(ties::slice).orElse(null);
    if (slice == null) {
      return Optional.of(decide(goal.about(Formula.FALSE)));
    }
    context.chargePasses(order, SliceRule.PASSES);
    FormulaFactory formulas = context.formulas();
    int[] groups = slice.ranks();
    var onSlice =
        new Substitution(
            formulas,
            new LockstepTerms(order.trace(), event -> groups[event], formulas)::replacing);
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
    return Optional.of(decide(goal.about(formulas.all(rest))));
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
    return cases.size() > FEW_CASES && !Lists.all(cases, Formula.Local.class::isInstance)
        || Lists.any(cases, it -> InFlightSum.someIn(it) != null);
  }
}
