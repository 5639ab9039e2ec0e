package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Relation;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import java.util.List;
import java.util.Optional;

/**
 * Two values that never fall, at the cuts where they are equal, as two replicas that have applied
 * the same number of commands. Both then go from one value that they share to the next at once.
 */
record EqualCounters(StepFunction left, StepFunction right) {
  private static final int STEPS_PER_SEARCH = 6;

  /** Of the conjuncts that say so, the one with the most steps. */
  static Optional<EqualCounters> among(List<Formula> conjuncts) {
    EqualCounters best = null;
    for (Formula conjunct : conjuncts) {
      if (conjunct
              instanceof Formula.Compare(Relation relation, StepFunction one, StepFunction other)
          && relation == Relation.EQUAL
          && one.neverFalls()
          && other.neverFalls()
          && (best == null || one.size() + other.size() > best.left.size() + best.right.size())) {
        best = new EqualCounters(one, other);
      }
    }
    return Optional.ofNullable(best);
  }

  /**
   * An event that is in just the same such cuts, or {@link EventOrder#BEFORE} or {@link
   * EventOrder#AFTER}.
   */
  int tiedTo(int event, Events events, Meter meter) {
    int process = events.processOf(event);
    StepFunction own = process == left.process() ? left : right;
    int state = event - events.first(process) + 1;
    int step = own.stepAt(state);
    if (process != own.process() || own.start(step) != state) {
      return event;
    }
    for (long value = own.value(step); ; ) {
      meter.charge(2L * STEPS_PER_SEARCH);
      int one = firstStepFrom(value, left);
      int other = firstStepFrom(value, right);
      if (one == left.size() || other == right.size()) {
        return EventOrder.AFTER;
      } else if (left.value(one) == right.value(other)) {
        return one == 0 ? EventOrder.BEFORE : events.event(left.process(), left.start(one));
      }
      value = Math.max(left.value(one), right.value(other));
    }
  }

  private static int firstStepFrom(long value, StepFunction counter) {
    int low = 0;
    for (int high = counter.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (counter.value(middle) < value) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
