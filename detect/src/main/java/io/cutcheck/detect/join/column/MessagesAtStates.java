package io.cutcheck.detect.join.column;

import io.cutcheck.detect.join.algebra.StateTerm;
import io.cutcheck.detect.order.RankedBitSet;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;

/** Finds messages from the stretches of states in which a condition holds. */
public final class MessagesAtStates {
  private MessagesAtStates() {}

  /**
   * Those whose sender or receiver is in a state where the column is not 0. A lost one has no
   * receiver.
   */
  public static RankedBitSet where(StepColumn holds, StateTerm.Anchor end, Trace trace) {
    Messages messages = trace.messages();
    RankedBitSet found = new RankedBitSet(messages.count());
    for (int process = 0; process < trace.processNames().size(); process++) {
      for (int step = holds.stepAt(process, 0), last = holds.endStep(process);
          step < last;
          step++) {
        if (holds.steps().value(step) != 0) {
          int from = trace.events().event(process, Math.max(1, holds.firstState(process, step)));
          int to = trace.events().event(process, holds.lastState(process, step) + 1);
          add(messages, end, from, to, found);
        }
      }
    }
    return found;
  }

  private static void add(
      Messages messages, StateTerm.Anchor end, int fromEvent, int toEvent, RankedBitSet found) {
    if (end == StateTerm.Anchor.SENDER) {
      for (int sent = messages.firstSent(fromEvent); sent < messages.firstSent(toEvent); sent++) {
        found.add(sent);
      }
    } else {
      for (int slot = messages.firstReceipt(fromEvent);
          slot < messages.firstReceipt(toEvent);
          slot++) {
        found.add(messages.received(slot));
      }
    }
  }
}
