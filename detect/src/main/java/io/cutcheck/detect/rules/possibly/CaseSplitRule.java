package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.proof.Derivation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** {@code possibly} distributes over {@code or}, so each of its parts is a subgoal. */
public enum CaseSplitRule implements Rule<PossiblyGoal> {
  /** Splits a disjunction. All its single intervals stay together as one case. */
  OF_DISJUNCTION,

  /**
   * {@code a and (b or c)} is {@code a and b} or {@code a and c}. This splits a conjunction on its
   * smallest disjunction, unless multiplying all of them out would give too many cases.
   */
  OF_CONJUNCT;

  private static final int WORK_PER_CASE = 200;

  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {
    return this == OF_DISJUNCTION ? splitDisjunction(goal, context) : splitConjunct(goal, context);
  }

  private static Optional<Conclusion> splitDisjunction(PossiblyGoal goal, PlanningContext context) {
    if (!(goal.formula() instanceof Formula.Any(List<Formula> parts))
        || AnyIntervalRule.takes(goal.formula())) {
      return Optional.empty();
    }
    context.meter().charge((long) WORK_PER_CASE * parts.size());
    List<Formula> cases = new ArrayList<>();
    cases.add(context.formulas().any(parts.stream().filter(AnyIntervalRule::takes).toList()));
    cases.remove(Formula.FALSE);
    Set<Formula> sums = new HashSet<>(); // an aggregate may give the same sum for many members
    parts.stream()
        .filter(it -> !AnyIntervalRule.takes(it) && (!isPlainSum(it) || sums.add(it)))
        .forEach(cases::add);
    return Optional.of(solve(goal, cases, UnaryOperator.identity(), context));
  }

  private static boolean isPlainSum(Formula formula) {
    return formula instanceof Formula.Compare(_, Term.Sum sum, Term.Constant _)
        && sum.addends().stream().allMatch(Linearizer::isLinear);
  }

  private static Optional<Conclusion> splitConjunct(PossiblyGoal goal, PlanningContext context) {
    List<Formula> parts = FormulaFactory.conjuncts(goal.formula());
    List<Formula> choices = parts.stream().filter(Formula.Any.class::isInstance).toList();
    double products =
        choices.stream().mapToDouble(CaseSplitRule::sizeOf).reduce(1, (a, b) -> a * b);
    if (parts.size() == 1 || choices.isEmpty() || products > EngineLimits.DISTRIBUTED_CASES) {
      return Optional.empty();
    }
    Formula smallest = Collections.min(choices, Comparator.comparingInt(CaseSplitRule::sizeOf));
    UnaryOperator<Formula> choosing =
        disjunct ->
            context
                .formulas()
                .all(parts.stream().map(it -> it == smallest ? disjunct : it).toList());
    return Optional.of(solve(goal, FormulaFactory.disjuncts(smallest), choosing, context));
  }

  private static int sizeOf(Formula disjunction) {
    return FormulaFactory.disjuncts(disjunction).size();
  }

  /** If just one case stays open, only that is left for the search. */
  private static Conclusion solve(
      PossiblyGoal whole,
      List<Formula> disjuncts,
      UnaryOperator<Formula> caseOf,
      PlanningContext context) {
    if (disjuncts.size() == 1) {
      return context.solve(whole.about(caseOf.apply(disjuncts.getFirst())));
    }
    List<Derivation.Case> refuted = new ArrayList<>();
    Conclusion open = null;
    long wasted = 0;
    for (Formula disjunct : disjuncts) {
      long before = context.meter().used();
      Conclusion conclusion = context.solve(whole.about(caseOf.apply(disjunct)));
      if (conclusion instanceof Conclusion.Refuted(Derivation derivation)) {
        refuted.add(new Derivation.Case(context.processesOf(disjunct), derivation));
      } else if (!(conclusion instanceof Conclusion.Open next)) {
        return conclusion;
      } else if (open == null) {
        int[] processes = context.processesOf(disjunct);
        open =
            next.under(
                last ->
                    together(
                        Stream.concat(
                                refuted.stream(), Stream.of(new Derivation.Case(processes, last)))
                            .toList()));
      } else {
        open = Conclusion.open(whole.order(), whole.formula(), next.obstacle());
        wasted += context.meter().used() - before;
        if (wasted > context.stepsOfPasses(EngineLimits.PASSES_ON_OPEN_CASES)) {
          break;
        }
      }
    }
    return open != null ? open : Conclusion.refuted(together(refuted));
  }

  private static Derivation together(List<Derivation.Case> cases) {
    return new Derivation.Cases(cases, Derivation.BOUNDS);
  }
}
