package io.cutcheck.view.diagram;

import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import java.util.Arrays;

/** The causal past and future of one event, found by one pass over the run in each direction. */
final class CausalCone {
  private final int[] past;
  private final int[] future;

  /**
   * @param name as {@code PROCESS:NUMBER}
   * @throws IllegalArgumentException if the run has no such event
   */
  CausalCone(Trace trace, String name) {
    Events events = trace.events();
    Messages messages = trace.messages();
    int start = eventNamed(trace, name);
    past = new int[events.processCount()];
    future = events.fullCut().clone();
    Arrays.setAll(future, process -> future[process] + 1);
    past[events.processOf(start)] = events.numberOf(start);
    future[events.processOf(start)] = events.numberOf(start);
    for (int rank = trace.ranks()[start]; rank >= 0; rank--) {
      int event = trace.eventAt(rank);
      if (events.isIn(event, past)) {
        for (int at = messages.firstReceipt(event); at < messages.firstReceipt(event + 1); at++) {
          int send = messages.sendEvent(messages.received(at));
          int sender = events.processOf(send);
          past[sender] = Math.max(past[sender], events.numberOf(send));
        }
      }
    }
    for (int rank = trace.ranks()[start]; rank < events.count(); rank++) {
      int event = trace.eventAt(rank);
      if (events.numberOf(event) >= future[events.processOf(event)]) {
        for (int sent = messages.firstSent(event); sent < messages.firstSent(event + 1); sent++) {
          int receive = messages.receiveEvent(sent);
          if (receive != Messages.LOST) {
            int receiver = events.processOf(receive);
            future[receiver] = Math.min(future[receiver], events.numberOf(receive));
          }
        }
      }
    }
  }

  private static int eventNamed(Trace trace, String name) {
    int colon = name.lastIndexOf(':');
    int process = trace.processNamed(name.substring(0, Math.max(0, colon)));
    String digits = name.substring(colon + 1);
    int number = digits.matches("[0-9]{1,9}") ? Integer.parseInt(digits) : 0;
    if (process < 0 || number < 1 || number > trace.events().countOf(process)) {
      throw new IllegalArgumentException(
          "no event \"%.128s\" in this run; name one as PROCESS:NUMBER".formatted(name));
    }
    return trace.events().event(process, number);
  }

  DiagramWindow.ConeBounds on(int process) {
    return new DiagramWindow.ConeBounds(past[process], future[process]);
  }
}
