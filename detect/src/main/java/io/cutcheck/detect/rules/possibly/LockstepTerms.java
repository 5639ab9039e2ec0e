package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/**
 * Gives terms that have the same value at each cut of a slice, and read fewer processes. A step
 * function moves to the process of the first one that changes in just the same groups.
 */
final class LockstepTerms {
  private static final int STEPS_PER_FUNCTION = 40;
  private static final int STEPS_PER_CHANGE = 4;

  private final Trace trace;
  private final IntUnaryOperator groupOf;
  private final Meter meter;
  private final Map<IntList, StepFunction> firstWithGroups = new HashMap<>();
  private final Map<Object, Term> done = new IdentityHashMap<>();
  private final StepFunction.Builder builder = new StepFunction.Builder();

  /**
   * The groups are numbered in any order, but for {@link EventOrder#BEFORE} and {@link
   * EventOrder#AFTER}.
   */
  LockstepTerms(Trace trace, IntUnaryOperator groupOf, Meter meter) {
    this.trace = trace;
    this.groupOf = groupOf;
    this.meter = meter;
  }

  /** For a {@link Substitution}. */
  Object replacing(Object part) {
    return switch (part) {
      case StepFunction it -> done.computeIfAbsent(it, _ -> moved(betweenGroups(it)));
      case InFlightSum it ->
          done.computeIfAbsent(it, _ -> canBeInFlight(it) ? it : TermFactory.ZERO);
      default -> null;
    };
  }

  /** Without the steps at which no cut of the slice rests. */
  private StepFunction betweenGroups(StepFunction steps) {
    meter.charge(STEPS_PER_FUNCTION + (long) STEPS_PER_CHANGE * steps.size());
    builder.start(steps.process(), steps.size());
    for (int step = 0; step < steps.size(); step++) {
      int group = groupAt(steps, step);
      if (group != groupAt(steps, step + 1)) {
        builder.set(group == EventOrder.BEFORE ? 0 : steps.start(step), steps.value(step));
      }
    }
    return builder.build();
  }

  private Term moved(StepFunction steps) {
    IntList groups = new IntArrayList(steps.size());
    for (int step = 0; step < steps.size(); step++) {
      groups.add(groupAt(steps, step));
    }
    StepFunction first = firstWithGroups.computeIfAbsent(groups, _ -> steps);
    builder.start(first.process(), steps.size());
    for (int step = 0; step < steps.size(); step++) {
      builder.set(first.start(step), steps.value(step));
    }
    return TermFactory.of(builder.build());
  }

  /** Of the event that begins this step, which may be one beyond the last. */
  private int groupAt(StepFunction steps, int step) {
    if (step == 0 || step == steps.size()) {
      return step == 0 ? EventOrder.BEFORE : EventOrder.AFTER;
    }
    return groupOf.applyAsInt(trace.events().event(steps.process(), steps.start(step)));
  }

  private boolean canBeInFlight(InFlightSum flight) {
    meter.charge((long) STEPS_PER_CHANGE * flight.size());
    Messages messages = trace.messages();
    for (int entry = 0; entry < flight.size(); entry++) {
      int receive = messages.receiveEvent(flight.message(entry));
      if (groupOf.applyAsInt(messages.sendEvent(flight.message(entry)))
          != (receive == Messages.LOST ? EventOrder.AFTER : groupOf.applyAsInt(receive))) {
        return true;
      }
    }
    return false;
  }
}
