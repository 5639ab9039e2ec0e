package io.cutcheck.detect.rules.laws;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaEvaluator;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.Substitution;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.induction.EventInduction;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.rules.laws.LawCandidates.Candidate;
import io.cutcheck.detect.rules.possibly.PeakGoal;
import io.cutcheck.query.Modality;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides conservation laws. A sum that no event changes is replaced by its value, and one that
 * each event changes by a fixed amount by its linear form. The formula keeps its value at every
 * consistent cut, and mostly folds to false, however the law was spelt. If the law is broken, the
 * least cut with the first event that breaks it is the witness.
 *
 * <p>{@link EventInduction} has the argument and the cost.
 */
public final class LawRule implements Rule<WrittenGoal> {
  /** After so many sums that stay as they are, or cuts that are no witness, these are no laws. */
  private static final int MOST_MISSES = 8;

  @Override
  public Optional<Conclusion> apply(WrittenGoal goal, PlanningContext context) {
    Formula formula = goal.formula();
    boolean possibly = goal.modality() == Modality.POSSIBLY;
    List<Candidate> candidates = LawCandidates.in(formula, goal.modality(), context);
    if (candidates.isEmpty()) {
      return Optional.empty();
    }
    Meter meter = context.meter().share(context.stepsOfPasses(EngineLimits.LAW_PASSES));
    EventInduction induction = new EventInduction(context, meter);
    Map<Object, Object> replacements = new IdentityHashMap<>();
    List<IntList> suspects = new ArrayList<>();
    int misses = 0;
    for (int at = 0; at < candidates.size() && misses < MOST_MISSES; at++) {
      Candidate candidate = candidates.get(at);
      Optional<EventInduction.Terms> terms = induction.termsOf(candidate.sum());
      terms.ifPresent(it -> addSuspects(it, goal.order(), suspects));
      if (terms.isPresent()
          && terms.get().products().isEmpty()
          && (terms.get().linear().isEmpty() || candidate.wantsLinearForm())) {
        replacements.put(candidate.place(), replacement(candidate, terms.get(), context));
      } else {
        misses++;
      }
    }
    Optional<int[]> witness =
        suspects.stream()
            .sorted(earliestFirst(goal.order()))
            .limit(possibly ? MOST_MISSES : 0)
            .map(events -> goal.order().leastCutWith(events.toIntArray()))
            .filter(cut -> context.isTrue(formula, cut))
            .findFirst();
    if (witness.isPresent() || replacements.isEmpty()) {
      return witness.map(Conclusion::witness);
    }
    Formula rest = new Substitution(context.formulas(), replacements::get).in(formula);
    return Optional.of(decide(rest, goal).under(Derivation.Induction::new));
  }

  /** A sum with a product for each of many keys may be linear, and then one flow gives its peak. */
  public static Optional<Conclusion> forPeak(PeakGoal goal, PlanningContext context) {
    Term sum = goal.term();
    if (TermFactory.addends(sum).size() <= context.trace().processNames().size()
        || Linearizer.isLinearSum(sum)
        || !context.terms().areModest(sum, sum)) {
      return Optional.empty();
    }
    Meter meter = context.meter().share(context.stepsOfPasses(EngineLimits.LAW_PASSES));
    long first = new FormulaEvaluator(context.trace(), goal.order().least()).valueOf(sum);
    return new EventInduction(context, meter)
        .termsOf(context.linearizer().withoutMessages(sum))
        .filter(it -> it.products().isEmpty())
        .map(
            it ->
                context
                    .solve(new PeakGoal(goal.order(), linearForm(first, it, context), goal.sign()))
                    .under(Derivation.Induction::new));
  }

  private static Term linearForm(long first, EventInduction.Terms terms, PlanningContext context) {
    terms.linear().forEach(context.terms()::account);
    return context
        .terms()
        .sum(first, terms.linear().stream().map(it -> new Term.Addend(1, it)).toList());
  }

  /** The earliest event that changes the sum, and the earliest that do so only together. */
  private static void addSuspects(
      EventInduction.Terms terms, EventOrder order, List<IntList> suspects) {
    terms.linear().stream()
        .map(part -> IntList.of(order.events().event(part.process(), part.start(1))))
        .min(earliestFirst(order))
        .ifPresent(suspects::add);
    terms.products().stream().min(earliestFirst(order)).ifPresent(suspects::add);
  }

  private static Comparator<IntList> earliestFirst(EventOrder order) {
    int[] ranks = order.ranks();
    return Comparator.<IntList>comparingInt(
            events -> events.intStream().map(event -> ranks[event]).max().orElseThrow())
        .thenComparingInt(IntList::size);
  }

  private static Object replacement(
      Candidate candidate, EventInduction.Terms terms, PlanningContext context) {
    Term form = linearForm(candidate.first(), terms, context);
    return candidate.place() instanceof Formula.Compare compare
        ? context.formulas().compare(compare.relation(), form, 0)
        : form;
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
