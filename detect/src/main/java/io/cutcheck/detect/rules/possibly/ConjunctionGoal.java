package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.linear.ClassifiedConjuncts;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.Goal;
import io.cutcheck.detect.plan.PlanningContext;
import java.util.Optional;

/** Whether a conjunction, or a single comparison, is true at some cut. */
public final class ConjunctionGoal implements Goal {
  private final PossiblyGoal possibly;
  private final PlanningContext context;
  private ClassifiedConjuncts conjuncts;
  private Optional<int[]> leastCut;

  ConjunctionGoal(PossiblyGoal possibly, PlanningContext context) {
    this.possibly = possibly;
    this.context = context;
  }

  @Override
  public EventOrder order() {
    return possibly.order();
  }

  Formula formula() {
    return possibly.formula();
  }

  /** The same goal in its general form, from which subgoals are made. */
  PossiblyGoal possibly() {
    return possibly;
  }

  ClassifiedConjuncts conjuncts() {
    if (conjuncts == null) {
      conjuncts =
          new ClassifiedConjuncts(
              FormulaFactory.conjuncts(formula()), order(), context.linearizer());
    }
    return conjuncts;
  }

  /** The least cut at which the regular and linear conjuncts hold. */
  Optional<int[]> leastCut() {
    if (leastCut == null) {
      context.chargePasses(order(), 1);
      leastCut = conjuncts().leastCut();
    }
    return leastCut;
  }

  /** The formula as a linear constraint, if it compares a sum with a number of a modest size. */
  Optional<LinearConstraint> linear() {
    return formula() instanceof Formula.Compare(_, _, Term.Constant _)
        ? context.linear(formula())
        : Optional.empty();
  }

  @Override
  public Conclusion undecided() {
    return Conclusion.open(order(), formula(), obstacle());
  }

  private String obstacle() {
    if (!(formula() instanceof Formula.Compare(_, Term left, Term right))) {
      return "it joins several conditions that are not regular with \"and\"";
    }
    if (!(right instanceof Term.Constant) || !context.terms().areModest(left, right)) {
      return "it compares numbers too large to take one from the other";
    }
    return linear()
        .map(
            sum ->
                sum.exact()
                    ? "it asks for an exact sum, which one event can change by more than 1"
                    : "its sum changes by more than 64 bits can count")
        .orElse(
            "it multiplies, divides or nests values of more than two processes, or of messages");
  }
}
