package io.cutcheck.detect.split;

import static io.cutcheck.detect.range.Saturating.difference;
import static io.cutcheck.detect.range.Saturating.sum;

import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.range.Range;
import io.cutcheck.detect.split.Residual.Composite;
import io.cutcheck.detect.split.Residual.OpenMessages;
import io.cutcheck.detect.split.Residual.StepSpan;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;

/**
 * Narrows a box to the cuts at which a {@link Residual} can be in a range. Each part must make up
 * for what the others lack even at their best (hull consistency; Benhamou and others 1999). A
 * process then leaves the states that can't, and a message that can't be in flight ties its two
 * events together. Each method returns false if no cut is left.
 */
final class RangePropagator {
  private static final int STEPS_PER_PART = 3;

  /**
   * With more, each round would read them all to move the box's ends a little. A split is better.
   */
  private static final int MOST_MESSAGES = 4096;

  private final TickBox box;
  private final Events events;
  private final Meter meter;

  RangePropagator(TickBox box, Events events, Meter meter) {
    this.box = box;
    this.events = events;
    this.meter = meter;
  }

  boolean require(Residual part, long least, long most) {
    Range range = part.range;
    if (least <= range.least() && range.greatest() <= most) {
      return true;
    } else if (least > range.greatest() || range.least() > most) {
      return false;
    } else if (part instanceof StepSpan steps) {
      return requireSteps(steps, least, most);
    } else if (part instanceof OpenMessages messages) {
      return !range.isNarrow()
          || messages.sends.length > MOST_MESSAGES
          || requireMessages(messages, least, most);
    }
    Composite whole = (Composite) part;
    meter.charge((long) STEPS_PER_PART * whole.operands.length);
    Residual left = whole.operands[0];
    Residual right = whole.operands[1];
    return switch (whole.operation) {
      case SUM -> !range.isNarrow() || requireSum(whole, least, most);
      case LEAST ->
          requireEach(whole, least, Long.MAX_VALUE) && requireOne(whole, Long.MIN_VALUE, most);
      case GREATEST ->
          requireEach(whole, Long.MIN_VALUE, most) && requireOne(whole, least, Long.MAX_VALUE);
      case LESS -> least > 0 ? order(left, 1, right) : order(right, 0, left);
      case AT_MOST -> least > 0 ? order(left, 0, right) : order(right, 1, left);
      case GREATER -> least > 0 ? order(right, 1, left) : order(left, 0, right);
      case AT_LEAST -> least > 0 ? order(right, 0, left) : order(left, 1, right);
      case EQUAL -> least <= 0 || order(left, 0, right) && order(right, 0, left);
      default -> true;
    };
  }

  private boolean order(Residual low, int gap, Residual high) {
    return require(low, Long.MIN_VALUE, difference(high.range.greatest(), gap))
        && require(high, sum(low.range.least(), gap), Long.MAX_VALUE);
  }

  private boolean requireEach(Composite whole, long least, long most) {
    for (Residual operand : whole.operands) {
      if (!require(operand, least, most)) {
        return false;
      }
    }
    return true;
  }

  /** Some operand must be in the range. That says something once just one can. */
  private boolean requireOne(Composite whole, long least, long most) {
    Residual only = null;
    for (Residual operand : whole.operands) {
      if (operand.range.greatest() >= least && operand.range.least() <= most) {
        if (only != null) {
          return true;
        }
        only = operand;
      }
    }
    return only != null && require(only, least, most);
  }

  private boolean requireSum(Composite whole, long least, long most) {
    long down = whole.range.greatest() - Math.max(least, whole.range.least());
    long up = Math.min(most, whole.range.greatest()) - whole.range.least();
    for (Residual it : whole.operands) {
      if (!require(it, difference(it.range.greatest(), down), sum(it.range.least(), up))) {
        return false;
      }
    }
    return true;
  }

  private boolean requireSteps(StepSpan span, long least, long most) {
    StepFunction steps = span.function;
    int first = span.first;
    int last = span.last;
    while (first <= last && (steps.value(first) < least || steps.value(first) > most)) {
      first++;
    }
    while (first < last && (steps.value(last) < least || steps.value(last) > most)) {
      last--;
    }
    meter.charge(1 + (first - span.first + span.last - last) / 4);
    int beforeFirst = events.first(steps.process()) - 1;
    return first <= last
        && (first == span.first || box.include(beforeFirst + steps.start(first)))
        && (last == span.last || box.exclude(beforeFirst + steps.start(last + 1)));
  }

  /** A receipt may send more such messages, so it goes round until nothing moves. */
  private boolean requireMessages(OpenMessages all, long least, long most) {
    long down = all.range.greatest() - Math.max(least, all.range.least());
    long up = Math.min(most, all.range.greatest()) - all.range.least();
    for (int mark = -1; mark != box.mark(); ) {
      mark = box.mark();
      meter.charge((long) STEPS_PER_PART * all.sends.length);
      for (int at = 0; at < all.sends.length; at++) {
        if (box.isRough && !keepInOrder(all.sends[at], all.receives[at])
            || (all.weights[at] > up || all.weights[at] < -down)
                && !keepOutOfFlight(all.sends[at], all.receives[at])) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean keepInOrder(int send, int receive) {
    if (receive == Messages.LOST || box.has(send) || box.lacks(receive)) {
      return true;
    }
    return box.has(receive) ? box.include(send) : !box.lacks(send) || box.exclude(receive);
  }

  private boolean keepOutOfFlight(int send, int receive) {
    return receive == Messages.LOST || box.lacks(receive)
        ? box.lacks(send) || box.exclude(send)
        : !box.has(send) || box.include(receive);
  }
}
