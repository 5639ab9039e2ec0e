package io.cutcheck.detect.pair;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Relation;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Decides a whole disjunction of two-sided cases at once, however many pairs it has. */
public final class PairSolver {
  private static final long CLOCK_BYTES = 128L << 20;
  private static final long WORDS_PER_MESSAGE = 3;

  /** When to turn from walks to clocks, and how much memory those may take. */
  record Limits(long walkSteps, long clockBytes) {}

  private final EventOrder order;
  private final FormulaFactory formulas;
  private final Limits limits;

  public PairSolver(EventOrder order, FormulaFactory formulas) {
    this(order, formulas, new Limits(order.openCount(), CLOCK_BYTES));
  }

  PairSolver(EventOrder order, FormulaFactory formulas, Limits limits) {
    this.order = order;
    this.formulas = formulas;
    this.limits = limits;
  }

  /** A cut at which one of the cases is true, or empty if there is none. */
  public Optional<int[]> find(List<PairCondition> cases) {
    Set<InFlightSum> flights = flightsOf(cases);

    long words = WORDS_PER_MESSAGE * sizeOf(flights);
    formulas.memory().keep(words);
    formulas.memory().release(words); // it only has to fit while the sweep lasts
    ThresholdMatcher thresholds = new ThresholdMatcher(order, formulas.meter());
    RelationMatcher relations = new RelationMatcher(order, formulas.meter());
    for (PairCondition twoSided : cases) {
      switch (twoSided) {
        case PairCondition.Plain(Formula first, Formula second) ->
            thresholds.link(halfOf(first, thresholds), halfOf(second, thresholds), false);
        case PairCondition.Related related -> add(related, thresholds, relations);
      }
    }
    Optional<int[]> result = new IntervalSweep(thresholds, formulas.meter()).run(limits);
    if (result.isPresent() || relations.valuesNeverMatch()) {
      return result;
    }
    return new IntervalSweep(relations, formulas.meter()).run(limits);
  }

  private static long sizeOf(Set<InFlightSum> flights) {
    return flights.stream().mapToLong(InFlightSum::size).sum();
  }

  private static Set<InFlightSum> flightsOf(List<PairCondition> cases) {
    Set<InFlightSum> flights = new HashSet<>();
    for (PairCondition twoSided : cases) {
      if (twoSided instanceof PairCondition.Plain(Formula first, Formula second)) {
        flights.add(InFlightSum.someIn(first));
        flights.add(InFlightSum.someIn(second));
      }
    }
    flights.remove(null);
    return flights;
  }

  private static ThresholdMatcher.Half halfOf(Formula guard, ThresholdMatcher thresholds) {
    return guard instanceof Formula.Local(StepFunction holds)
        ? thresholds.states(holds, null, true)
        : thresholds.messages(InFlightSum.someIn(guard));
  }

  private void add(
      PairCondition.Related related, ThresholdMatcher thresholds, RelationMatcher relations) {
    if (related.relations().size() == 1
        && related.relations().getFirst()
            instanceof Formula.Compare(Relation relation, StepFunction left, StepFunction right)
        && relation != Relation.EQUAL
        && relation != Relation.NOT_EQUAL) {
      boolean leftHigh = relation == Relation.GREATER || relation == Relation.AT_LEAST;
      thresholds.link(
          thresholds.states(related.firstGuard(), left, leftHigh),
          thresholds.states(related.secondGuard(), right, !leftHigh),
          relation == Relation.GREATER || relation == Relation.LESS);
    } else {
      relations.link(
          side(related, related.first(), related.firstGuard(), relations),
          side(related, related.second(), related.secondGuard(), relations),
          formulas.all(related.relations()));
    }
  }

  private static int side(
      PairCondition.Related related, int process, StepFunction guard, RelationMatcher relations) {
    List<StepFunction> values =
        related.values().stream().filter(value -> value.process() == process).distinct().toList();
    for (Formula part : related.relations()) {
      if (part instanceof Formula.Compare(Relation relation, StepFunction left, StepFunction right)
          && relation == Relation.EQUAL) {
        return relations.side(process, guard, values, left.process() == process ? left : right);
      }
    }
    return relations.side(process, guard, values, null);
  }
}
