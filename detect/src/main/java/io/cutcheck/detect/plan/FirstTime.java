package io.cutcheck.detect.plan;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaEvaluator;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The intermediate value argument, for any conjunction. Let its <em>goal</em> be the parts that are
 * false at the start. If the goal is unavoidable, each schedule has a first cut where it is true,
 * and one event has just made it so: a sum has only just passed its bound, or a process has just
 * entered a true state. If the other parts can't be false at such a cut, the whole is unavoidable.
 */
final class FirstTime {
  private final EventOrder order;
  private final Workbench bench;
  private final FormulaFactory formulas;

  FirstTime(EventOrder order, Workbench bench) {
    this.order = order;
    this.bench = bench;
    this.formulas = bench.formulas;
  }

  /** A simpler formula that makes this normalised one true whenever it first becomes true. */
  Optional<Formula> goalOf(Formula conjunction) {
    FormulaEvaluator start = new FormulaEvaluator(bench.trace, order.least());
    Map<Boolean, List<Formula>> byTruth =
        FormulaFactory.conjuncts(conjunction).stream()
            .flatMap(this::asInequalities)
            .collect(Collectors.partitioningBy(start::isTrue));
    if (byTruth.get(true).isEmpty() || byTruth.get(false).isEmpty()) {
      return Optional.empty();
    }
    Formula goal = formulas.all(byTruth.get(false));
    Formula missed = formulas.and(justMet(goal), bench.negation(formulas.all(byTruth.get(true))));
    return isImpossible(missed) || isImpossible(formulas.and(goal, missed))
        ? Optional.of(goal)
        : Optional.empty();
  }

  private Stream<Formula> asInequalities(Formula part) {
    return part instanceof Formula.Compare(Relation relation, Term left, Term right)
            && relation == Relation.EQUAL
        ? Stream.of(Relation.AT_LEAST, Relation.AT_MOST)
            .map(half -> bench.normaliser.normalise(formulas.compare(half, left, right)))
        : Stream.of(part);
  }

  private boolean isImpossible(Formula formula) {
    return new Possibly(order, bench).find(formula) instanceof Finding.Refuted;
  }

  /** True at each cut where the formula is true, and was false one event earlier. */
  private Formula justMet(Formula formula) {
    formulas.meter().charge(Workbench.WORK_PER_PART);
    return switch (formula) {
      case Formula.Truth _ -> Formula.FALSE;
      case Formula.Local(StepFunction holds) ->
          FormulaFactory.of(TermFactory.of(firstStates(holds)));
      case Formula.All(List<Formula> parts) -> formulas.any(eachJustMet(parts));
      case Formula.Any(List<Formula> parts) -> formulas.any(eachJustMet(parts));
      case Formula.Compare comparison -> justPassed(comparison);
    };
  }

  private List<Formula> eachJustMet(List<Formula> parts) {
    return parts.stream().map(this::justMet).toList();
  }

  private StepFunction firstStates(StepFunction holds) {
    formulas.memory().keep(2L * holds.size());
    StepFunction.Builder first =
        new StepFunction.Builder().start(holds.process(), 2 * holds.size());
    int lastState = order.events().fullCut()[holds.process()];
    for (int step = 1; step < holds.size(); step++) {
      int state = holds.start(step);
      first.set(state, holds.value(step));
      if (state < lastState && state + 1 < holds.end(step)) {
        first.set(state + 1, 0);
      }
    }
    return first.build();
  }

  private Formula justPassed(Formula.Compare comparison) {
    LinearConstraint sum =
        bench.linears.of(comparison).filter(linear -> !linear.exact()).orElse(null);
    if (sum == null) {
      return comparison;
    }
    long rise = 0;
    List<Term.Addend> addends = new ArrayList<>();
    for (StepFunction part : sum.parts()) {
      addends.add(new Term.Addend(1, part));
      for (int step = 1; step < part.size(); step++) {
        rise = Math.max(rise, part.value(step) - part.value(step - 1));
      }
    }
    return (double) rise + Math.abs(sum.bound()) < 0x1p62
        ? bench.normaliser.normalise(
            formulas.compare(Relation.LESS, formulas.terms().sum(0, addends), sum.bound() + rise))
        : comparison;
  }
}
