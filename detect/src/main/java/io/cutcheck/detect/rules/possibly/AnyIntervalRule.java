package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Optional;

/**
 * Takes a disjunction of local conditions and of messages in flight. Each is true in some
 * <em>intervals</em>, from one event up to another. An interval holds at some cut exactly if its
 * start ranks before its end, and then at the least cut that has its start. Cost: the number of
 * intervals, and one pass for the witness.
 */
public final class AnyIntervalRule implements Rule<PossiblyGoal> {
  /** The start of an interval that holds from the beginning, or the end of one that never ends. */
  private static final int NO_EVENT = Messages.LOST;

  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {
    if (!takes(goal.formula())) {
      return Optional.empty();
    }
    int[] ranks = goal.order().ranks();
    int first = NO_EVENT;
    int firstRank = EventOrder.AFTER;
    for (Formula part : FormulaFactory.disjuncts(goal.formula())) {
      IntArrayList ends = startsAndEnds(part, context.trace());
      context.meter().charge(ends.size());
      for (int at = 0; at < ends.size(); at += 2) {
        int start = ends.getInt(at);
        int end = ends.getInt(at + 1);
        int rank = start == NO_EVENT ? EventOrder.BEFORE : ranks[start];
        if (rank < firstRank && (end == NO_EVENT || rank < ranks[end])) {
          first = start;
          firstRank = rank;
        }
      }
    }
    return Optional.of(
        firstRank == EventOrder.AFTER
            ? Conclusion.refuted(Derivation.ELIMINATION)
            : Conclusion.witness(goal.order().leastCutWith(first)));
  }

  /** Whether the formula is true exactly where one of some intervals holds. */
  static boolean takes(Formula formula) {
    return FormulaFactory.disjuncts(formula).stream()
        .allMatch(part -> part instanceof Formula.Local || InFlightSum.someIn(part) != null);
  }

  private static IntArrayList startsAndEnds(Formula part, Trace trace) {
    IntArrayList ends = new IntArrayList();
    if (part instanceof Formula.Local(StepFunction holds)) {
      for (int step = holds.value(0) == 0 ? 1 : 0; step < holds.size(); step += 2) {
        ends.add(step == 0 ? NO_EVENT : trace.events().event(holds.process(), holds.start(step)));
        ends.add(
            step + 1 == holds.size()
                ? NO_EVENT
                : trace.events().event(holds.process(), holds.end(step)));
      }
      return ends;
    }
    InFlightSum flight = InFlightSum.someIn(part);
    for (int entry = 0; entry < flight.size(); entry++) {
      ends.add(trace.messages().sendEvent(flight.message(entry)));
      ends.add(trace.messages().receiveEvent(flight.message(entry)));
    }
    return ends;
  }
}
