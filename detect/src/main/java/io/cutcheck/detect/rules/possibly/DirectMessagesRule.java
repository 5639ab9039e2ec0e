package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.sum.InboxCeiling;
import io.cutcheck.query.Relation;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Trace;
import java.util.List;
import java.util.Optional;

/**
 * Refutes a sum that revolves around one process, such as the size of its inbox, from that
 * process's own messages. If all other parts only rise, then for each of its states they are at
 * most what they are just before they hear from a later state. If they only fall, they are at most
 * what they are once they have sent all that it has heard. Ignoring longer paths only adds cuts, so
 * this is sound. Cost: that process's events and the sum's changes, however long the run. An inbox
 * is bounded from its messages, without first being spread over its senders.
 */
public final class DirectMessagesRule implements Rule<PossiblyGoal> {
  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {
    return FormulaFactory.conjuncts(goal.formula()).stream()
        .map(conjunct -> refuteInbox(conjunct, context))
        .flatMap(Optional::stream)
        .findFirst()
        .or(() -> refuteSum(goal, context));
  }

  private static Optional<Conclusion> refuteInbox(Formula formula, PlanningContext context) {
    Trace trace = context.trace();
    if (!(formula
            instanceof Formula.Compare(Relation relation, InFlightSum flight, Term.Constant bound))
        || relation != Relation.AT_LEAST
        || !InboxCeiling.isInbox(flight, trace.messages())) {
      return Optional.empty();
    }
    int process = trace.messages().destination(flight.message(0));
    context.meter().charge(flight.size() + trace.events().countOf(process));
    InboxCeiling ceiling = context.shared(InboxCeiling.class, () -> new InboxCeiling(trace));
    return ceiling.of(flight) < bound.value()
        ? Optional.of(Conclusion.refuted(new Derivation.DirectMessages(process)))
        : Optional.empty();
  }

  private static Optional<Conclusion> refuteSum(PossiblyGoal goal, PlanningContext context) {
    LinearConstraint sum = goal.linear().filter(it -> !it.exact()).orElse(null);
    if (sum == null) {
      return Optional.empty();
    }
    for (boolean othersRise : new boolean[] {true, false}) {
      List<StepFunction> free =
          sum.parts().stream()
              .filter(it -> othersRise ? !it.neverFalls() : !it.neverRises())
              .limit(2)
              .toList();
      if (free.size() == 1 && staysBelow(sum, free.getFirst(), othersRise, goal.order(), context)) {
        return Optional.of(
            Conclusion.refuted(new Derivation.DirectMessages(free.getFirst().process())));
      }
    }
    return Optional.empty();
  }

  /** Starts from the cut that is best for the others, and moves the centre away from it. */
  private static boolean staysBelow(
      LinearConstraint sum,
      StepFunction centre,
      boolean othersRise,
      EventOrder order,
      PlanningContext context) {
    Events events = order.events();
    int process = centre.process();
    context.meter().charge(events.processCount() + 16L * events.countOf(process));
    Edges edges = othersRise ? order.withoutTicks().neededBy() : order.needs();
    int[] cut = othersRise ? order.greatest() : order.least();
    int last = (othersRise ? order.least() : order.greatest())[process];
    PartsAtCut parts = new PartsAtCut(sum.parts(), cut);
    for (int state = cut[process]; parts.total < sum.bound(); ) {
      if (state == last) {
        return true;
      }
      int event = events.event(process, othersRise ? state-- : ++state);
      parts.moveTo(process, state);
      for (int edge = edges.first(event); edge < edges.first(event + 1); edge++) {
        int other = events.processOf(edges.target(edge));
        int number = events.numberOf(edges.target(edge));
        if (other != process) {
          cut[other] = othersRise ? Math.min(cut[other], number - 1) : Math.max(cut[other], number);
          parts.moveTo(other, cut[other]);
        }
      }
    }
    return false;
  }

  /** The sum, as the processes move. */
  private static final class PartsAtCut {
    private final StepFunction[] partOf;
    private final int[] stepOf;
    long total;

    PartsAtCut(List<StepFunction> parts, int[] cut) {
      partOf = new StepFunction[cut.length];
      stepOf = new int[cut.length];
      for (StepFunction part : parts) {
        partOf[part.process()] = part;
        stepOf[part.process()] = part.stepAt(cut[part.process()]);
        total += part.value(stepOf[part.process()]);
      }
    }

    void moveTo(int process, int state) {
      StepFunction part = partOf[process];
      if (part != null) {
        int step = part.stepAt(state, stepOf[process]);
        total += part.value(step) - part.value(stepOf[process]);
        stepOf[process] = step;
      }
    }
  }
}
