package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Gives terms that have the same value at each cut of a slice, and read fewer processes. A step
 * function moves to the process of the first one that changes in just the same groups.
 */
final class LockstepTerms {
  private static final int STEPS_PER_FUNCTION = 40;
  private static final int STEPS_PER_CHANGE = 4;

  private final Trace trace;
  private final IntUnaryOperator groupOf;
  private final FormulaFactory formulas;
  private final Meter meter;
  private final Map<IntList, StepFunction> firstWithGroups = new HashMap<>();
  private final Map<Object, Term> done = new IdentityHashMap<>();
  private final Map<Formula.Compare, Optional<Formula>> truths = new IdentityHashMap<>(2);
  private final StepFunction.Builder builder = new StepFunction.Builder();

  /**
   * The groups are numbered in any order, but for {@link EventOrder#BEFORE} and {@link
   * EventOrder#AFTER}.
   */
  LockstepTerms(Trace trace, IntUnaryOperator groupOf, FormulaFactory formulas) {
    this.formulas = formulas;
    this.trace = trace;
    this.groupOf = groupOf;
    this.meter = formulas.meter();
  }

  /** For a {@link Substitution}. */
  Object replacing(Object part) {
    return switch (part) {
      case StepFunction it -> done.computeIfAbsent(it, _ -> moved(betweenGroups(it)));
      case InFlightSum it ->
          done.computeIfAbsent(it, _ -> canBeInFlight(it) ? it : TermFactory.ZERO);
      case Formula.Compare it
          when it.left() instanceof Term.Sum || it.right() instanceof Term.Sum ->
          truths.computeIfAbsent(it, this::truthOf).orElse(null);
      default -> null;
    };
  }

  /** The truth of a comparison of linear sums, if each group changes both sides alike. */
  private Optional<Formula> truthOf(Formula.Compare compare) {
    if (!Linearizer.isLinearSum(compare.left())
        || !Linearizer.isLinearSum(compare.right())
        || !formulas.terms().areModest(compare.left(), compare.right())) {
      return Optional.empty();
    }
    var changes = new Long2LongOpenHashMap();
    addChanges(1, compare.left(), changes);
    addChanges(-1, compare.right(), changes);
    long first = changes.remove(EventOrder.BEFORE);
    changes.remove(EventOrder.AFTER);
    return changes.values().longStream().allMatch(it -> it == 0)
        ? Optional.of(formulas.compare(compare.relation(), new Term.Constant(first), 0))
        : Optional.empty();
  }

  private void addChanges(long factor, Term linear, Long2LongOpenHashMap byGroup) {
    if (linear instanceof StepFunction steps) {
      meter.charge(2L * STEPS_PER_CHANGE * steps.size());
      for (int step = 0; step < steps.size(); step++) {
        byGroup.addTo(
            groupAt(steps, step),
            factor * (steps.value(step) - (step == 0 ? 0 : steps.value(step - 1))));
      }
    } else if (linear instanceof InFlightSum flight) {
      meter.charge(4L * STEPS_PER_CHANGE * flight.size());
      for (int entry = 0; entry < flight.size(); entry++) {
        byGroup.addTo(groupOfSend(flight.message(entry)), factor * flight.weight(entry));
        byGroup.addTo(groupOfReceipt(flight.message(entry)), -factor * flight.weight(entry));
      }
    } else if (linear instanceof Term.Sum sum) {
      byGroup.addTo(EventOrder.BEFORE, factor * sum.constant());
      sum.addends().forEach(it -> addChanges(factor * it.factor(), it.term(), byGroup));
    } else {
      byGroup.addTo(EventOrder.BEFORE, factor * ((Term.Constant) linear).value());
    }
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
    return IntStream.range(0, flight.size())
        .map(flight::message)
        .anyMatch(it -> groupOfSend(it) != groupOfReceipt(it));
  }

  private int groupOfSend(int message) {
    return groupOf.applyAsInt(trace.messages().sendEvent(message));
  }

  private int groupOfReceipt(int message) {
    int receive = trace.messages().receiveEvent(message);
    return receive == Messages.LOST ? EventOrder.AFTER : groupOf.applyAsInt(receive);
  }
}
