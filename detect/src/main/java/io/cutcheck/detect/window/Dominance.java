package io.cutcheck.detect.window;

import io.cutcheck.detect.order.CutBox;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.MovingCut;
import io.cutcheck.query.meter.Meter;

/**
 * Shrinks a box to the cuts among which a function has its greatest value, as a SAT solver fixes
 * pure literals. A late event is dropped if neither it nor any that needs it can raise the
 * function, and an early one is taken if neither it nor any that it needs can lower it. Without
 * this, a process that seldom sends or seldom hears would have most of its log in every window.
 */
final class Dominance {
  // What a part's growth can do to the whole function.
  private static final int RAISES = 1;
  private static final int LOWERS = 2;
  private static final int EITHER = RAISES | LOWERS;

  private final CutBox box;
  private final Meter meter;

  /** By process, the state after the last event that can raise the function. */
  private final int[] raising;

  /** By process, the state before the first event that can lower it. */
  private final int[] lowering;

  private Dominance(CutBox box, Meter meter) {
    this.box = box;
    this.meter = meter;
    raising = box.low().clone();
    lowering = box.high().clone();
  }

  /** The function has just been restricted to the box. */
  static CutBox of(CutFunction function, CutBox box, EventOrder order, Meter meter) {
    var found = new Dominance(box, meter);
    found.visit(function, RAISES);
    int[] high = moved(order.frontierAt(true, box.low()), found.raising);
    int[] low = moved(order.frontierAt(false, high), found.lowering);
    meter.charge(2L * box.openEvents() + 8L * low.length);
    return new CutBox(box.events(), low, high);
  }

  private static int[] moved(MovingCut cut, int[] states) {
    for (int process = 0; process < states.length; process++) {
      cut.moveTo(process, states[process]);
    }
    cut.settle();
    return cut.cut();
  }

  private static int times(long sign, int effects) {
    return sign >= 0 || effects == EITHER ? effects : EITHER - effects;
  }

  private void visit(CutFunction part, int effects) {
    if (part.isConstant() || (part.effects | effects) == part.effects) {
      return;
    }
    part.effects |= (byte) effects;
    meter.charge(2 + part.operands.length);
    if (part.kind == CutFunction.Kind.STEPS) {
      visitSteps(part, effects);
    } else if (part.kind == CutFunction.Kind.FLIGHT) {
      visitEvent(part.first, effects);
      visitEvent(part.last, times(-1, effects));
    }
    for (int at = 0; at < part.operands.length; at++) {
      visit(part.operands[at], passedOn(part, at, effects));
    }
  }

  private static int passedOn(CutFunction part, int at, int effects) {
    CutFunction[] operands = part.operands;
    return switch (part.kind) {
      case SUM -> times(part.factors[at], effects);
      case QUOTIENT -> times(part.constant, effects);
      case PRODUCT -> timesDifference(operands[1 - at], CutFunction.ZERO, effects);
      case CHOICE -> at > 0 ? effects : timesDifference(operands[1], operands[2], effects);
      default -> effects;
    };
  }

  private static int timesDifference(CutFunction one, CutFunction other, int effects) {
    if (one.least >= other.greatest) {
      return effects;
    }
    return one.greatest <= other.least ? times(-1, effects) : EITHER;
  }

  private void visitSteps(CutFunction part, int effects) {
    var steps = part.steps;
    meter.charge((part.last - part.first) / 2);
    for (int step = part.first + 1; step <= part.last; step++) {
      int sign = Long.compare(steps.value(step), steps.value(step - 1));
      note(steps.process(), steps.start(step), times(sign, effects));
    }
  }

  private void visitEvent(int event, int effects) {
    if (event != CutFunction.SETTLED) {
      note(box.events().processOf(event), box.events().numberOf(event), effects);
    }
  }

  private void note(int process, int state, int effects) {
    if ((effects & RAISES) != 0) {
      raising[process] = Math.max(raising[process], state);
    }
    if ((effects & LOWERS) != 0) {
      lowering[process] = Math.min(lowering[process], state - 1);
    }
  }
}
