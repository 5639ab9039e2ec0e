package io.cutcheck.detect.split;

import io.cutcheck.detect.formula.Operation;
import io.cutcheck.detect.split.Residual.Composite;
import io.cutcheck.detect.split.Residual.OpenMessages;
import io.cutcheck.detect.split.Residual.StepSpan;
import io.cutcheck.trace.Events;
import java.util.SplittableRandom;

/**
 * Picks the event on which to split a box: the middle change of one input. Inputs are drawn in
 * proportion to their open changes and their uses, so a wide box is halved in time, and a value
 * with which many others are compared is fixed early.
 */
final class SplitChooser {
  /** With fewer changes, a split must settle the very one that it is made on. */
  private static final int MANY_CHANGES = 16;

  private final TickBox box;
  private final Events events;
  private final SplittableRandom random = new SplittableRandom(0);

  SplitChooser(TickBox box, Events events) {
    this.box = box;
    this.events = events;
  }

  /** The residual has been restricted to the box, and is no constant. */
  int openEventOf(Residual whole) {
    Residual part = whole;
    while (part instanceof Composite composite) {
      part = drawOperand(composite);
    }
    // A local conjunct that changes seldom comes first, since it closes much of the box.
    if (whole instanceof Composite all && all.operation == Operation.LEAST) {
      for (Residual conjunct : all.operands) {
        if (conjunct instanceof StepSpan
            && conjunct.changes <= part.changes
            && part.changes >= MANY_CHANGES) {
          part = conjunct;
        }
      }
    }
    int event;
    if (part instanceof StepSpan span) {
      int state = span.function.start((span.first + span.last + 1) / 2);
      event = events.event(span.function.process(), state);
    } else {
      OpenMessages messages = (OpenMessages) part;
      int at = random.nextInt(messages.sends.length);
      event = box.has(messages.sends[at]) ? messages.receives[at] : messages.sends[at];
    }
    return part.changes < MANY_CHANGES ? event : box.cheapStandIn(event);
  }

  private Residual drawOperand(Composite whole) {
    double left = random.nextDouble() * whole.changes;
    Residual drawn = null;
    for (int at = 0; at < whole.operands.length && (drawn == null || left >= 0); at++) {
      if (whole.operands[at].changes > 0) {
        drawn = whole.operands[at];
        left -= drawn.changes;
      }
    }
    return drawn;
  }
}
