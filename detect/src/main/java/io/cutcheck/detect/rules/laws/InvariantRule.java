package io.cutcheck.detect.rules.laws;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Subformulas;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.induction.EventInduction;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.rules.possibly.WholeFormulaGoal;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Shows that a formula is false at the empty cut, and that no event can make one of its disjuncts
 * true. The first event that can gives a witness. {@link EventInduction} has the argument.
 *
 * <p>It looks only at the disjuncts that an event touches, where the rules for cases pay a pass
 * over the run for each. So it is for very many small ones, such as one for each key, on which a
 * join has given up or was not tried. Those about two processes are left to the sweep for pairs.
 */
public final class InvariantRule implements Rule<WholeFormulaGoal> {
  private static final int LEAST_DISJUNCTS = 32;
  private static final int DISJUNCTS_PER_PROCESS = 2;
  private static final int SAMPLES = 16;

  /** About what it costs to follow one step of one disjunct. */
  private static final int WORK_PER_CHANGE = 100;

  @Override
  public Optional<Conclusion> apply(WholeFormulaGoal goal, PlanningContext context) {
    Formula formula = goal.formula();
    List<Formula> disjuncts = FormulaFactory.disjuncts(formula);
    if (!suit(disjuncts, context)) {
      return Optional.empty();
    }
    if (context.isTrue(formula, goal.order().least())) {
      return Optional.of(Conclusion.witness(goal.order().least()));
    }
    List<Term> conditions = disjuncts.stream().map(context.terms()::indicator).toList();
    Meter meter = context.meter().share(context.stepsOfPasses(EngineLimits.INVARIANT_PASSES));
    EventInduction induction = new EventInduction(conditions, true, context, meter);
    List<int[]> suspects = new ArrayList<>();
    induction.sweep(
        (_, _, _) -> {
          suspects.addAll(induction.tellingCuts());
          induction.stop();
          return false;
        });
    if (suspects.isEmpty()) {
      return Optional.of(Conclusion.refuted(Derivation.INVARIANT));
    }
    return suspects.stream()
        .filter(cut -> context.isTrue(formula, cut))
        .findFirst()
        .map(Conclusion::witness);
  }

  /** Judges by a sample, so that it costs next to nothing to say no. */
  private static boolean suit(List<Formula> disjuncts, PlanningContext context) {
    int processes = context.trace().processNames().size();
    if (disjuncts.size() < Math.max(LEAST_DISJUNCTS, DISJUNCTS_PER_PROCESS * processes)) {
      return false;
    }
    int beyondPairs = 0;
    double changes = 0;
    for (int sample = 0; sample < SAMPLES; sample++) {
      int place = (int) ((long) sample * disjuncts.size() / SAMPLES);
      Formula disjunct = disjuncts.get(place);
      int width = context.processesOf(disjunct).length;
      if (width > EngineLimits.INVARIANT_PROCESSES) {
        return false;
      }
      beyondPairs += width > 2 && !isGuardedPair(disjunct, disjuncts.get(place + 1)) ? 1 : 0;
      changes += Subformulas.within(disjunct).stream().mapToLong(InvariantRule::changesOf).sum();
    }
    return beyondPairs >= SAMPLES / 4
        && WORK_PER_CHANGE * changes * disjuncts.size() / SAMPLES
            < context.stepsOfPasses(EngineLimits.INVARIANT_PASSES);
  }

  /** Whether two neighbours look like two pairs of processes, with a local condition on each. */
  private static boolean isGuardedPair(Formula disjunct, Formula next) {
    List<Formula> guards =
        FormulaFactory.conjuncts(disjunct).stream()
            .filter(Formula.Local.class::isInstance)
            .toList();
    return guards.size() > 1 && guards.stream().anyMatch(FormulaFactory.conjuncts(next)::contains);
  }

  private static long changesOf(Object part) {
    return switch (part) {
      case StepFunction steps -> steps.size() - 1;
      case InFlightSum flight -> 2L * flight.size();
      default -> 0;
    };
  }
}
