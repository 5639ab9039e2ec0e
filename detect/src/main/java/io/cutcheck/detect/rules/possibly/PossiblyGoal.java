package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.closure.MaximumClosure;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.linear.ClassifiedConjuncts;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.Goal;
import io.cutcheck.detect.plan.PlanningContext;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Whether a normalised formula is true at some cut of an order. Most rules see it as a conjunction,
 * perhaps of a single part. It keeps what several of them need.
 */
public final class PossiblyGoal implements Goal {
  /** Cases often have the same conjuncts. */
  static final class Memo {
    final Map<Formula, Conclusion> conjunctsAlone = new IdentityHashMap<>();
    final MaximumClosure.Carried sums = new MaximumClosure.Carried();
  }

  /** True unless it is derived from another such goal. Some rules are worth trying only once. */
  final boolean isWhole;

  /**
   * False for the parts of a conjunction and the cases of a pivot, so that pivots don't multiply.
   */
  final boolean mayPivot;

  /** Shared by all goals on this order that came from one formula. */
  final Memo memo;

  private final EventOrder order;
  private final Formula formula;
  private final PlanningContext context;
  private ClassifiedConjuncts conjuncts;
  private Optional<int[]> leastCut;

  public PossiblyGoal(EventOrder order, Formula formula, PlanningContext context) {
    this(order, formula, context, true, null);
  }

  private PossiblyGoal(
      EventOrder order,
      Formula formula,
      PlanningContext context,
      boolean mayPivot,
      PossiblyGoal parent) {
    this.order = order;
    this.formula = formula;
    this.context = context;
    this.mayPivot = mayPivot;
    this.isWhole = parent == null;
    this.memo = isWhole ? new Memo() : parent.memo;
  }

  @Override
  public EventOrder order() {
    return order;
  }

  Formula formula() {
    return formula;
  }

  /** Another formula on the same order. */
  PossiblyGoal about(Formula other) {
    return new PossiblyGoal(order, other, context, mayPivot, this);
  }

  PossiblyGoal withoutPivots() {
    return new PossiblyGoal(order, formula, context, false, this);
  }

  ClassifiedConjuncts conjuncts() {
    if (conjuncts == null) {
      conjuncts =
          new ClassifiedConjuncts(FormulaFactory.conjuncts(formula), order, context.linearizer());
    }
    return conjuncts;
  }

  /** The least cut at which the regular and linear conjuncts hold. */
  Optional<int[]> leastCut() {
    if (leastCut == null) {
      leastCut = conjuncts().leastCut(context.meter());
    }
    return leastCut;
  }

  /** The formula as a linear constraint, if it compares a sum with a number of a modest size. */
  Optional<LinearConstraint> linear() {
    return formula instanceof Formula.Compare(_, _, Term.Constant _)
        ? context.linear(formula)
        : Optional.empty();
  }

  /** Whether a conclusion for a weaker formula is one for this goal. */
  boolean isSettledBy(Conclusion weaker) {
    return weaker instanceof Conclusion.Refuted
        || weaker instanceof Conclusion.Witness(int[] cut, _) && context.isTrue(formula, cut);
  }

  @Override
  public Conclusion undecided() {
    return Conclusion.open(order, formula, obstacle());
  }

  private String obstacle() {
    if (!(formula instanceof Formula.Compare(_, Term left, Term right))) {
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
