package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.split.BoxSplitter;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Relation;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.Derivation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Tries each disjunct with the {@link BoxSplitter}, and leaves to the other rules those on which it
 * gives up. They take passes over the whole run for each case, and need a known shape; but they are
 * exact where bounds are not, as on a sum near its peak. So it gives up at the first box that is
 * hard.
 */
public final class BoxRule implements Rule<UnnormalisedGoal> {
  private static final int BOXES_PER_CHANGE = 4;

  /** It stops once it has given up on so many more disjuncts than it has refuted. */
  private static final int MOST_MISSES = 8;

  /** The sums that a repayment leaves come near their bounds, which is where boxes fail. */
  private static final int MOST_MISSES_ON_UNPAID = 2;

  @Override
  public Optional<Conclusion> apply(UnnormalisedGoal goal, PlanningContext context) {
    if (goal.order().openCount() < EngineLimits.LEAST_EVENTS_FOR_BOXES) {
      return Optional.empty();
    }
    List<Formula> disjuncts = FormulaFactory.disjuncts(goal.formula());
    long limit = context.meter().used() + context.stepsOfPasses(EngineLimits.BOX_PASSES);
    List<Formula> left = new ArrayList<>();
    int processCount = goal.order().events().processCount();
    int misses = 0;
    int mostMisses = goal.isUnpaid() ? MOST_MISSES_ON_UNPAID : MOST_MISSES;
    for (Formula disjunct : disjuncts) {
      int passes =
          misses < mostMisses ? CaseShapes.passesFor(disjunct, disjuncts.size(), processCount) : 0;
      if (passes == 0) {
        left.add(disjunct);
        continue;
      }
      try {
        Meter share =
            context
                .meter()
                .share(Math.min(limit - context.meter().used(), context.stepsOfPasses(passes)));
        Optional<int[]> cut =
            BoxSplitter.trueCut(
                goal.order(), withoutRelays(disjunct, context), BOXES_PER_CHANGE, share);
        if (cut.isPresent()) {
          return cut.map(Conclusion::witness);
        }
        misses--;
        limit += goal.order().openCount(); // any other rule would have taken a pass
      } catch (OutOfSteps _) {
        left.add(disjunct);
        misses++;
      }
    }
    if (left.size() == disjuncts.size()) {
      return Optional.empty();
    } else if (left.isEmpty()) {
      return Optional.of(Conclusion.refuted(new Derivation.Boxes(Derivation.BOUNDS)));
    }
    Formula rest = context.formulas().any(left);
    int[] processes = context.processesOf(rest);
    return Optional.of(
        goal.about(rest)
            .undecided()
            .under(
                it ->
                    new Derivation.Boxes(
                        new Derivation.Cases(casesOf(rest, it, processes), Derivation.BOUNDS))));
  }

  /** Once all other rules have failed, it gets more steps, and no box is too hard. */
  public static Optional<Conclusion> patiently(Formula formula, PlanningContext context) {
    EventOrder order = context.wholeRun();
    if (order.openCount() < EngineLimits.LEAST_EVENTS_FOR_BOXES
        || CaseShapes.asksForExactSum(formula)) {
      return Optional.empty();
    }
    List<Formula> disjuncts = FormulaFactory.disjuncts(formula);
    long steps = context.stepsOfPasses(EngineLimits.PATIENT_BOX_PASSES);
    long limit = context.meter().used() + steps;
    try {
      for (Formula disjunct : disjuncts) {
        Meter meter = context.meter().share(limit - context.meter().used());
        Optional<int[]> cut =
            BoxSplitter.trueCut(order, withoutRelays(disjunct, context), Integer.MAX_VALUE, meter);
        if (cut.isPresent()) {
          return cut.map(Conclusion::witness);
        }
        limit += 2 * steps / disjuncts.size(); // progress earns more
      }
      return Optional.of(Conclusion.refuted(new Derivation.Boxes(Derivation.BOUNDS)));
    } catch (OutOfSteps _) {
      return Optional.empty();
    }
  }

  /** The refutation of a formula, as cases of a longer disjunction. */
  static List<Derivation.Case> casesOf(Formula formula, Derivation refutation, int[] processes) {
    return refutation instanceof Derivation.Cases it && !(formula instanceof Formula.All)
        ? it.cases()
        : List.of(new Derivation.Case(processes, refutation));
  }

  /** A message that is passed on counts only once, as the bounds on a sum by events can see. */
  private static Formula withoutRelays(Formula disjunct, PlanningContext context) {
    if (disjunct instanceof Formula.All(List<Formula> parts)) {
      return context.formulas().all(Lists.map(parts, it -> withoutRelays(it, context)));
    }
    if (!(disjunct instanceof Formula.Compare(Relation relation, Term sum, Term.Constant bound))
        || InFlightSum.noneIn(disjunct) != null
        || InFlightSum.someIn(disjunct) != null
        || !Linearizer.isLinearSum(sum)
        || !context.terms().areModest(sum, bound)) {
      return disjunct;
    }
    Term byEvents = context.linearizer().withoutMessages(sum);
    return byEvents != sum && sizeOf(byEvents) <= sizeOf(sum)
        ? context.formulas().compare(relation, byEvents, bound)
        : disjunct;
  }

  /** The changes and the messages of a linear sum. */
  private static int sizeOf(Term sum) {
    return switch (sum) {
      case StepFunction it -> it.size() - 1;
      case InFlightSum it -> it.size();
      case Term.Sum it -> it.addends().stream().mapToInt(addend -> sizeOf(addend.term())).sum();
      default -> 0;
    };
  }
}
