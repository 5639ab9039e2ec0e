package io.cutcheck.detect.rules.text;

import io.cutcheck.detect.bind.Binder;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.MemoryLimit;
import io.cutcheck.detect.formula.Subformulas;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.plan.SymbolicGoal;
import io.cutcheck.detect.rules.definitely.DefinitelyGoal;
import io.cutcheck.detect.rules.laws.WrittenGoal;
import io.cutcheck.detect.rules.possibly.PossiblyGoal;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Modality;
import io.cutcheck.query.meter.OutOfSteps;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Writes a predicate's aggregates out for this run, and hands the formula to the rules for
 * formulas. The formula has the predicate's value at every consistent cut. Its size is the product
 * of the nested domains, less what the run makes constant; if it is too large, the goal passes on.
 */
public final class WriteOutRule implements Rule<SymbolicGoal> {
  /** With more nested names of processes than this, steps must be left for a join. */
  private static final int MOST_NAMES = 2;

  @Override
  public Optional<Conclusion> apply(SymbolicGoal goal, PlanningContext context) {
    long steps =
        nestedProcessNames(goal.predicate()) > MOST_NAMES
            ? EngineLimits.DEEP_WRITE_OUT_STEPS
                + context.stepsOfPasses(EngineLimits.DEEP_WRITE_OUT_PASSES)
            : Long.MAX_VALUE;
    try {
      // Once the nested context is gone, its memory is free for the schedules and the search.
      return Optional.of(beforeSearch(goal, context, decide(goal, context.nested(steps))));
    } catch (MemoryLimit.Exceeded | OutOfSteps _) {
      return Optional.empty();
    }
  }

  /**
   * What is left for the search, for a goal whose parts the rules have failed on, as on this one.
   */
  static Conclusion forSearch(SymbolicGoal goal, PlanningContext context, Conclusion part) {
    try {
      Formula bound = bind(goal, context.nested(Long.MAX_VALUE));
      String obstacle = ((Conclusion.Open) part).obstacle();
      return beforeSearch(goal, context, Conclusion.open(goal.order(), bound, obstacle));
    } catch (MemoryLimit.Exceeded _) {
      return new Conclusion.TooLarge();
    }
  }

  private static int nestedProcessNames(Expr expr) {
    int names = expr.children().stream().mapToInt(it -> nestedProcessNames(it)).max().orElse(0);
    if (expr instanceof Expr.Aggregate aggregate) {
      for (Expr.Clause clause : aggregate.clauses()) {
        Expr.Domain domain = clause.domain();
        if (domain instanceof Expr.Domain.Processes || domain instanceof Expr.Domain.ProcessPairs) {
          names += domain.names().size();
        }
      }
    }
    return names;
  }

  private static Conclusion beforeSearch(
      SymbolicGoal goal, PlanningContext context, Conclusion conclusion) {
    return conclusion instanceof Conclusion.Open open
        ? context.solve(new BeforeSearchGoal(goal.modality(), open))
        : conclusion;
  }

  private static Conclusion decide(SymbolicGoal goal, PlanningContext context) {
    Formula bound = bind(goal, context);
    context.meter().allowOnly(stepsWorthPlanning(goal.order(), bound));
    try {
      return context.solve(
          new WrittenGoal(
              goal.modality(), goal.order(), bound, rest -> byOtherRules(goal, rest, context)));
    } catch (MemoryLimit.Exceeded | OutOfSteps _) {
      return Conclusion.open(goal.order(), bound, "it has too many separate cases");
    }
  }

  /** By the rules after those for laws. */
  static Conclusion byOtherRules(SymbolicGoal goal, Formula formula, PlanningContext context) {
    return goal.modality() == Modality.POSSIBLY
        ? possibly(goal.order(), formula, context)
        : context.solve(new DefinitelyGoal(goal.order(), formula, context));
  }

  /** Where there are few cuts, the rules must not cost more than a search of them all would. */
  private static long stepsWorthPlanning(EventOrder order, Formula formula) {
    double mostCuts = 1;
    for (int lastState : order.greatest()) {
      mostCuts *= lastState + 1;
    }
    return mostCuts > Integer.MAX_VALUE
        ? Long.MAX_VALUE
        : EngineLimits.STEPS_BEYOND_FEW_CUTS + (long) mostCuts * Subformulas.within(formula).size();
  }

  private static Conclusion possibly(EventOrder order, Formula bound, PlanningContext context) {
    // Four maxima over five replicas are 625 cases, where one flow mostly bounds them all.
    if (hasSeveralExtremes(bound)
        && context.normaliser().withFewCases(bound) instanceof Formula.Compare whole) {
      Conclusion atOnce = context.solve(new PossiblyGoal(order, whole, context).withoutPivots());
      if (!(atOnce instanceof Conclusion.Open)) {
        return atOnce;
      }
    }
    Conclusion conclusion =
        context.solve(new PossiblyGoal(order, context.normaliser().normalise(bound), context));
    // Normalising can square a formula's size, and a search pays for size at every cut.
    return conclusion instanceof Conclusion.Open open
            && Subformulas.within(open.formula()).size() > 2 * Subformulas.within(bound).size()
        ? new Conclusion.Open(open.order(), bound, open.obstacle(), open.completion())
        : conclusion;
  }

  private static boolean hasSeveralExtremes(Formula formula) {
    return formula instanceof Formula.Compare(_, Term left, Term right)
        && Stream.of(left, right)
                .flatMap(side -> TermFactory.addends(side).stream())
                .filter(addend -> addend.term() instanceof Term.Extreme)
                .count()
            > 2;
  }

  static Formula bind(SymbolicGoal goal, PlanningContext context) {
    return new Binder(context.trace(), context.indexes())
        .bind(goal.predicate(), context.formulas());
  }
}
