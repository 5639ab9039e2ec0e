package io.cutcheck.detect.rules.definitely;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaEvaluator;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Subformulas;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.search.Budget;
import io.cutcheck.detect.search.Search;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.proof.Derivation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Shows that a disjunction over many processes is unavoidable because of two or three of them. It
 * picks those whose disjuncts block a schedule where it gets stuck. A short search of just their
 * disjuncts is exact for them, and if no schedule avoids those, none avoids the whole.
 */
public final class FewProcessesRule implements Rule<DefinitelyGoal> {
  private static final int MOST_PARTS_OF_A_DISJUNCT = 32;
  private static final long STEPS_PER_SEARCH = 20_000_000;
  private static final int PASSES_PER_SEARCH = 20;

  private record Disjunct(Formula formula, List<Integer> processes) {}

  @Override
  public Optional<Conclusion> apply(DefinitelyGoal goal, PlanningContext context) {
    return goal.firstOf(
        goal.trials().deadEnds(),
        EngineLimits.FEW_PROCESSES_PASSES,
        deadEnd -> decide(goal.order(), context, goal.formula(), goal.trueCutsBeyond(deadEnd)));
  }

  /** The cuts are true ones, next to a dead end. */
  private static Optional<Conclusion> decide(
      EventOrder order, PlanningContext context, Formula formula, List<int[]> cuts) {
    List<Disjunct> disjuncts = new ArrayList<>();
    for (Formula part : FormulaFactory.disjuncts(formula)) {
      context.meter().charge((long) MOST_PARTS_OF_A_DISJUNCT * (1 + cuts.size()));
      Subformulas.localValues(part, MOST_PARTS_OF_A_DISJUNCT)
          .map(read -> read.stream().map(StepFunction::process).distinct().toList())
          .ifPresent(processes -> disjuncts.add(new Disjunct(part, processes)));
    }
    List<Integer> suspects = byBlame(context, disjuncts, cuts);
    for (int count = 2;
        count <= EngineLimits.FEW_PROCESSES && count < 2 * suspects.size();
        count *= 2) {
      List<Integer> few = suspects.subList(0, Math.min(count, suspects.size()));
      List<Formula> theirs =
          disjuncts.stream()
              .filter(disjunct -> few.containsAll(disjunct.processes))
              .map(Disjunct::formula)
              .toList();
      if (theirs.isEmpty() || theirs.size() == FormulaFactory.disjuncts(formula).size()) {
        continue;
      }
      Formula stronger = context.formulas().any(theirs);
      Budget budget = new Budget(context.trace(), STEPS_PER_SEARCH, context.meter().safePoint());
      Decision decision = Search.definitely(order, stronger, budget, Workers.inline());
      long steps = STEPS_PER_SEARCH - budget.remaining();
      context.chargePasses(order, PASSES_PER_SEARCH);
      context.meter().charge(steps);
      if (decision instanceof Decision.Held held) {
        return Optional.of(
            new Conclusion.Unavoidable(
                held.witness(),
                new Derivation.SchedulesSearched(context.processesOf(stronger), steps)));
      }
    }
    return Optional.empty();
  }

  /** The processes of the true disjuncts, those that occur most often first. */
  private static List<Integer> byBlame(
      PlanningContext context, List<Disjunct> disjuncts, List<int[]> cuts) {
    Map<Integer, Integer> blame = new TreeMap<>();
    for (int[] cut : cuts) {
      FormulaEvaluator evaluation = new FormulaEvaluator(context.trace(), cut);
      disjuncts.stream()
          .filter(disjunct -> evaluation.isTrue(disjunct.formula))
          .flatMap(disjunct -> disjunct.processes.stream())
          .distinct()
          .forEach(process -> blame.merge(process, 1, Integer::sum));
    }
    return blame.keySet().stream().sorted(Comparator.comparing(blame::get).reversed()).toList();
  }
}
