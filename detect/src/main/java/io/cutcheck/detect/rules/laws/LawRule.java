package io.cutcheck.detect.rules.laws;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.Substitution;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.induction.EventInduction;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.rules.laws.LawCandidates.Candidate;
import io.cutcheck.query.Modality;
import io.cutcheck.query.proof.Derivation;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Decides conservation laws. A sum that no event changes is replaced by its value, and one that
 * each event changes by a fixed amount by its linear form. The formula keeps its value at every
 * consistent cut, and mostly folds to false, however the law was spelt. If the law is broken, the
 * least cut with the first event that breaks it is the witness.
 *
 * <p>In a linear sum the changes simply cancel. Any other needs {@link EventInduction}, which has
 * the argument and the cost.
 */
public final class LawRule implements Rule<WrittenGoal> {
  @Override
  public Optional<Conclusion> apply(WrittenGoal goal, PlanningContext context) {
    Formula formula = goal.formula();
    boolean possibly = goal.modality() == Modality.POSSIBLY;
    List<Candidate> candidates = LawCandidates.in(formula, goal.modality(), context);
    if (candidates.isEmpty()) {
      return Optional.empty();
    }
    Map<Object, Object> replacements = new IdentityHashMap<>();
    BiConsumer<Candidate, Term> replace =
        (candidate, form) ->
            replacements.put(
                candidate.place(),
                candidate.place() instanceof Formula.Compare compare
                    ? context.formulas().compare(compare.relation(), form, 0)
                    : form);
    List<Candidate> open = new ArrayList<>();
    for (Candidate candidate : candidates) {
      if (candidate.sum() instanceof Term.Constant) {
        replace.accept(candidate, candidate.sum());
      } else {
        open.add(candidate);
      }
    }
    Optional<int[]> witness =
        open.isEmpty()
            ? Optional.empty()
            : new LawSweep(
                    open,
                    cut -> possibly && context.isTrue(formula, cut),
                    context,
                    context.meter().share(context.stepsOfPasses(EngineLimits.LAW_PASSES)))
                .run(replace);
    if (witness.isPresent() || replacements.isEmpty()) {
      return witness.map(Conclusion::witness);
    }
    Formula rest = Substitution.ofParts(context.formulas(), replacements).in(formula);
    return Optional.of(decide(rest, goal).under(Derivation.Induction::new));
  }

  private static Conclusion decide(Formula rest, WrittenGoal goal) {
    if (!Formula.FALSE.equals(rest)) {
      return goal.otherRules().apply(rest);
    }
    return goal.modality() == Modality.POSSIBLY
        ? Conclusion.refuted(Derivation.BOUNDS)
        : Conclusion.neverTrue(goal.order(), Derivation.BOUNDS);
  }
}
