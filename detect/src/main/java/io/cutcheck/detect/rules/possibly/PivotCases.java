package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.Normaliser;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Subformulas;
import io.cutcheck.detect.formula.Substitution;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.query.Relation;
import io.cutcheck.query.proof.Derivation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The cases into which {@link PivotRule} splits a conjunction: one for each value of a process. */
final class PivotCases {
  private static final int LEAST_COMPARISONS = 3;
  private static final int MOST_PARTS_OF_A_COMPARISON = 16;

  private final PlanningContext context;
  private final Formula formula;
  private final int process;

  /** The conjuncts that are about several processes, but not about this one. */
  private final List<Formula> aside = new ArrayList<>();

  /** For each state at which a value changes, the number of its case, from 1; or else 0. */
  private final StepFunction caseOfState;

  private final IntArrayList examples = new IntArrayList();

  private PivotCases(PlanningContext context, Formula conjunction, int process) {
    this.context = context;
    List<Formula> near = new ArrayList<>();
    for (Formula part : FormulaFactory.conjuncts(conjunction)) {
      boolean elsewhere =
          !(part instanceof Formula.Local)
              && Subformulas.localValues(part, MOST_PARTS_OF_A_COMPARISON)
                  .filter(read -> read.stream().noneMatch(steps -> steps.process() == process))
                  .isPresent();
      (elsewhere ? aside : near).add(part);
    }
    this.formula = context.formulas().all(near);
    this.process = process;
    this.caseOfState = sortStates();
  }

  /** Empty unless some process is compared with several others in these parts of the formula. */
  static Optional<PivotCases> of(
      Formula conjunction, List<Formula> parts, PlanningContext context) {
    int[] comparisons = new int[context.trace().events().processCount()];
    for (Formula part : parts) {
      if (!countIfPair(part, comparisons) && part instanceof Formula.Compare compare) {
        for (Term.Addend addend : TermFactory.addends(compare.left())) {
          if (!Linearizer.isLinear(addend)
              && !countIfPair(addend.term(), comparisons)
              && addend.term() instanceof Term.Choice(Formula.Local(StepFunction holds), _, _)) {
            comparisons[holds.process()]++;
          }
        }
      }
    }
    int most = Arrays.stream(comparisons).max().orElseThrow();
    int process = new IntArrayList(comparisons).indexOf(most);
    return most < LEAST_COMPARISONS
        ? Optional.empty()
        : Optional.of(new PivotCases(context, conjunction, process))
            .filter(pivot -> pivot.examples.size() <= EngineLimits.PIVOT_CASES);
  }

  private static boolean countIfPair(Object part, int[] comparisons) {
    int[] processes =
        Subformulas.localValues(part, MOST_PARTS_OF_A_COMPARISON).orElse(List.of()).stream()
            .mapToInt(StepFunction::process)
            .distinct()
            .toArray();
    if (processes.length == 2) {
      comparisons[processes[0]]++;
      comparisons[processes[1]]++;
    }
    return processes.length == 2;
  }

  /** States are of one case if all that the formula reads of the process is the same in them. */
  private StepFunction sortStates() {
    List<Object> all = Subformulas.within(formula);
    List<StepFunction> read = ofProcess(all.stream());
    List<StepFunction> demanded =
        ofProcess(
            FormulaFactory.conjuncts(formula).stream()
                .map(part -> part instanceof Formula.Local(StepFunction holds) ? holds : part));
    int[] states =
        read.stream()
            .flatMapToInt(steps -> IntStream.range(0, steps.size()).map(steps::start))
            .sorted()
            .distinct()
            .toArray();
    context.meter().charge(Normaliser.STEPS_PER_REWRITE / 10L * all.size());
    context.meter().charge(10L * states.length * read.size());
    Map<List<Long>, Integer> caseOfValues = new HashMap<>();
    StepFunction.Builder cases = new StepFunction.Builder().start(process, states.length);
    for (int i = 0; i < states.length && examples.size() <= EngineLimits.PIVOT_CASES; i++) {
      int state = states[i];
      boolean allowed = demanded.stream().allMatch(holds -> holds.valueAt(state) != 0);
      List<Long> values = read.stream().map(steps -> steps.valueAt(state)).toList();
      if (allowed && !caseOfValues.containsKey(values)) {
        examples.add(state);
        caseOfValues.put(values, examples.size());
      }
      cases.set(state, allowed ? caseOfValues.get(values) : 0);
    }
    return cases.build();
  }

  private List<StepFunction> ofProcess(Stream<?> parts) {
    return parts
        .filter(part -> part instanceof StepFunction steps && steps.process() == process)
        .map(StepFunction.class::cast)
        .toList();
  }

  int cases() {
    return examples.size();
  }

  /** The derivation, from those of the cases. */
  Derivation step(List<Derivation> refutations) {
    int[] starts = new int[caseOfState.size()];
    int[] cases = new int[starts.length];
    Arrays.setAll(starts, caseOfState::start);
    Arrays.setAll(cases, step -> (int) caseOfState.value(step) - 1);
    return new Derivation.StateSplit(process, starts, cases, refutations);
  }

  List<Formula> aside() {
    return aside;
  }

  /** The normalised formula for one case, numbered from 0, less the parts left {@link #aside}. */
  Formula inCase(int number) {
    int state = examples.getInt(number);
    Formula fixed =
        new Substitution(
                context.formulas(),
                term ->
                    term instanceof StepFunction steps && steps.process() == process
                        ? new Term.Constant(steps.valueAt(state))
                        : null)
            .in(formula);
    Formula applies =
        context.formulas().compare(Relation.EQUAL, TermFactory.of(caseOfState), number + 1L);
    return context.formulas().and(applies, context.normaliser().normalise(fixed));
  }
}
