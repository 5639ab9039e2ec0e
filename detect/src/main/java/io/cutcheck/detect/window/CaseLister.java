package io.cutcheck.detect.window;

import static io.cutcheck.detect.window.CaseStack.NO_EVENT;
import static java.lang.Math.multiplyExact;
import static java.lang.Math.subtractExact;

import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.detect.window.CutFunction.Kind;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;

/**
 * Writes "this function is at least so much" in disjunctive normal form: at each cut of a range of
 * ticks it holds just if one of the listed {@linkplain CaseStack cases} does. Only cases that share
 * a tick are combined, so a conjunction mostly has no more of them than its parts.
 */
final class CaseLister {
  private static final int STEPS_PER_PART = 8;

  /** A sum is taken apart by the values of one half, if at most so many matter. */
  private static final int FEW_VALUES = 8;

  /** The function has no short list of cases. */
  static final class TooMany extends RuntimeException {
    TooMany() {
      super(null, null, false, false);
    }
  }

  private final Events events;
  private final Timeline timeline;
  private final CaseStack cases;
  private final Meter meter;

  CaseLister(EventOrder order, CaseStack cases, Meter meter) {
    this.events = order.events();
    this.timeline = order.timeline();
    this.cases = cases;
    this.meter = meter;
  }

  static long least(CutFunction function, long factor) {
    return multiplyExact(factor, factor > 0 ? function.least : function.greatest);
  }

  static long greatest(CutFunction function, long factor) {
    return multiplyExact(factor, factor > 0 ? function.greatest : function.least);
  }

  /** Pushes the cases of "the function times the factor is at least the level". */
  void list(CutFunction function, long factor, long level, int from, int to) {
    meter.charge(STEPS_PER_PART);
    if (least(function, factor) >= level) {
      cases.push(NO_EVENT, NO_EVENT, from, to);
    } else if (greatest(function, factor) >= level) {
      int sign = Long.signum(factor);
      listOpen(
          function,
          sign,
          factor == sign ? level : Math.ceilDiv(level, Math.absExact(factor)),
          from,
          to);
    }
  }

  private void listOpen(CutFunction function, int sign, long level, int from, int to) {
    CutFunction[] operands = function.operands;
    switch (function.kind) {
      case STEPS -> listSteps(function, sign, level, from, to);
      case FLIGHT -> listFlight(function.first, function.last, sign, from, to);
      case NOT_NEGATIVE -> list(operands[0], sign, sign > 0 ? 0 : 1, from, to);
      case QUOTIENT -> {
        long bound = multiplyExact(sign > 0 ? level : subtractExact(1, level), function.constant);
        if (function.constant < 0) {
          throw new TooMany();
        }
        list(operands[0], sign, sign > 0 ? bound : subtractExact(1, bound), from, to);
      }
      case MIN, MAX -> {
        if (function.kind == Kind.MIN == sign > 0) {
          listAll(operands, 0, operands.length, sign, level, from, to);
        } else {
          for (CutFunction operand : operands) {
            list(operand, sign, level, from, to);
          }
        }
      }
      case CHOICE -> {
        listWhere(operands[0], 1, operands[1], sign, level, from, to);
        listWhere(operands[0], -1, operands[2], sign, level, from, to);
      }
      case SUM -> listSum(function, sign, level, from, to);
      case CONSTANT, PRODUCT -> throw new TooMany();
    }
  }

  private void listFlight(int send, int receive, int sign, int from, int to) {
    if (sign > 0) {
      cases.push(send, receive, from, to);
      return;
    }
    int left = cases.size();
    if (send != NO_EVENT) {
      cases.push(NO_EVENT, send, from, to);
    }
    if (receive == NO_EVENT) {
      return;
    }
    // The receive is lacked too. Saying so leaves "no mail" one case for each state of the
    // receiver.
    if (cases.size() > left) {
      cases.push(NO_EVENT, receive, from, to);
      cases.join(left, left + 1);
    }
    cases.push(receive, NO_EVENT, from, to);
  }

  private void listSteps(CutFunction function, int sign, long level, int from, int to) {
    StepFunction steps = function.steps;
    int first = firstStep(function, from);
    int last = lastStep(function, first, to);
    meter.charge(last - first);
    for (int step = first; step <= last; step++) {
      if (sign * steps.value(step) >= level) {
        int start = step;
        while (step < last && sign * steps.value(step + 1) >= level) {
          step++;
        }
        pushSteps(steps, start == first ? 0 : start, step == last ? 0 : step + 1, from, to);
      }
    }
  }

  /** The states from one step up to another, where 0 stands for no limit. */
  private void pushSteps(StepFunction steps, int start, int end, int from, int to) {
    cases.push(
        start == 0 ? NO_EVENT : eventOf(steps, start),
        end == 0 ? NO_EVENT : eventOf(steps, end),
        from,
        to);
  }

  private int eventOf(StepFunction steps, int step) {
    return events.event(steps.process(), steps.start(step));
  }

  /** All cuts from this tick on have come to it. */
  private int firstStep(CutFunction function, int tick) {
    int low = function.first;
    for (int high = tick == 0 ? low : function.last; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (timeline.until(eventOf(function.steps, middle)) < tick) {
        low = middle;
      } else {
        high = middle - 1;
      }
      meter.charge(2);
    }
    return low;
  }

  /** No cut up to this tick is past it. It gallops, since that is mostly near the first. */
  private int lastStep(CutFunction function, int first, int tick) {
    int low = first;
    int high = function.last;
    if (tick == timeline.lastTick()) {
      return high;
    }
    for (int stride = 1; low < high; stride += Math.min(stride, high - low)) {
      int middle = low + Math.min(stride, (high - low + 1) >>> 1);
      if (timeline.since(eventOf(function.steps, middle)) <= tick) {
        low = middle;
      } else {
        high = middle - 1;
      }
      meter.charge(2);
    }
    return low;
  }

  /** By halves, so that a long conjunction joins each case only a few times. */
  private void listAll(
      CutFunction[] operands, int first, int end, int sign, long level, int from, int to) {
    if (end - first == 1) {
      list(operands[first], sign, level, from, to);
      return;
    }
    int left = cases.size();
    int middle = (first + end) >>> 1;
    listAll(operands, first, middle, sign, level, from, to);
    int right = cases.size();
    if (right > left) {
      listAll(operands, middle, end, sign, level, earliest(left), latest(left));
      cases.join(left, right);
    }
  }

  /** Where a condition is true, or with the truth -1 false. */
  private void listWhere(
      CutFunction condition, int truth, CutFunction value, int sign, long level, int from, int to) {
    if (greatest(value, sign) < level) {
      return;
    }
    long truthLevel = truth > 0 ? 1 : 0;
    if (sizeOf(value) < sizeOf(condition)) {
      listBoth(value, sign, level, condition, truth, truthLevel, from, to);
    } else {
      listBoth(condition, truth, truthLevel, value, sign, level, from, to);
    }
  }

  private void listBoth(
      CutFunction one,
      int sign,
      long level,
      CutFunction other,
      int otherSign,
      long otherLevel,
      int from,
      int to) {
    int left = cases.size();
    list(one, sign, level, from, to);
    int right = cases.size();
    if (right > left && least(other, otherSign) < otherLevel) {
      list(other, otherSign, otherLevel, earliest(left), latest(left));
      cases.join(left, right);
    }
  }

  private int earliest(int first) {
    int tick = Integer.MAX_VALUE;
    for (int at = first; at < cases.size(); at++) {
      tick = Math.min(tick, cases.from(at));
    }
    return tick;
  }

  private int latest(int first) {
    int tick = 0;
    for (int at = first; at < cases.size(); at++) {
      tick = Math.max(tick, cases.to(at));
    }
    return tick;
  }

  private void listSum(CutFunction sum, int sign, long level, int from, int to) {
    if (level - 1 > least(sum, sign)) {
      long needed = subtractExact(level, multiplyExact(sign, sum.constant));
      listSum(sum, 0, sum.operands.length, sign, needed, from, to);
      return;
    }
    // Any addend that is above its least value will do.
    for (int at = 0; at < sum.operands.length; at++) {
      long factor = multiplyExact(sign, sum.factors[at]);
      list(sum.operands[at], factor, least(sum.operands[at], factor) + 1, from, to);
    }
  }

  /** Some addends, times the sign, are at least a level that is above their least total. */
  private void listSum(
      CutFunction sum, int first, int end, int sign, long level, int from, int to) {
    if (end - first == 1) {
      list(sum.operands[first], multiplyExact(sign, sum.factors[first]), level, from, to);
      return;
    }
    int middle = (first + end) >>> 1;
    long leftLeast = least(sum, first, middle, sign);
    long rightLeast = least(sum, middle, end, sign);
    long lowest = Math.max(leftLeast, subtractExact(level, greatest(sum, middle, end, sign)));
    long highest = Math.min(greatest(sum, first, middle, sign), subtractExact(level, rightLeast));
    if (subtractExact(highest, lowest) >= FEW_VALUES) {
      listBySteps(sum, first, end, sign, level, from, to);
      return;
    }
    for (long part = lowest; part <= highest; part = Math.incrementExact(part)) {
      int left = cases.size();
      if (part == leftLeast) {
        listSum(sum, middle, end, sign, level - part, from, to);
        continue;
      }
      listSum(sum, first, middle, sign, part, from, to);
      if (level - part > rightLeast) {
        joinWithSum(left, sum, middle, end, sign, level - part);
      }
    }
  }

  private long greatest(CutFunction sum, int first, int end, int sign) {
    return Math.negateExact(least(sum, first, end, -sign));
  }

  private long least(CutFunction sum, int first, int end, int sign) {
    long total = 0;
    for (int at = first; at < end; at++) {
      total = Math.addExact(total, least(sum.operands[at], multiplyExact(sign, sum.factors[at])));
    }
    meter.charge(1 + (end - first) / 4);
    return total;
  }

  /** Takes a sum apart by each step of its first or last addend, whichever has fewer. */
  private void listBySteps(
      CutFunction sum, int first, int end, int sign, long level, int from, int to) {
    boolean isFirst =
        sum.operands[end - 1].kind != Kind.STEPS
            || sum.operands[first].kind == Kind.STEPS
                && sizeOf(sum.operands[first]) <= sizeOf(sum.operands[end - 1]);
    int at = isFirst ? first : end - 1;
    CutFunction addend = sum.operands[at];
    if (addend.kind != Kind.STEPS || end - first > FEW_VALUES) {
      throw new TooMany();
    }
    int restFirst = isFirst ? first + 1 : first;
    int restEnd = isFirst ? end : end - 1;
    long restLeast = least(sum, restFirst, restEnd, sign);
    long restGreatest = greatest(sum, restFirst, restEnd, sign);
    long factor = multiplyExact(sign, sum.factors[at]);
    int firstStep = firstStep(addend, from);
    int lastStep = lastStep(addend, firstStep, to);
    meter.charge(lastStep - firstStep);
    for (int step = firstStep; step <= lastStep; step++) {
      long needed = subtractExact(level, multiplyExact(factor, addend.steps.value(step)));
      if (needed <= restGreatest) {
        int left = cases.size();
        pushSteps(
            addend.steps, step == firstStep ? 0 : step, step == lastStep ? 0 : step + 1, from, to);
        if (needed > restLeast) {
          joinWithSum(left, sum, restFirst, restEnd, sign, needed);
        }
      }
    }
  }

  /** About how many cases it has, if that is plain to see. */
  private static int sizeOf(CutFunction function) {
    return switch (function.kind) {
      case FLIGHT -> 1;
      case STEPS -> function.last - function.first;
      default -> Integer.MAX_VALUE;
    };
  }

  private void joinWithSum(int left, CutFunction sum, int first, int end, int sign, long level) {
    int right = cases.size();
    if (right > left) {
      listSum(sum, first, end, sign, level, earliest(left), latest(left));
      cases.join(left, right);
    }
  }
}
