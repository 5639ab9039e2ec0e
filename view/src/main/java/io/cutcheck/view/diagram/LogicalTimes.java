package io.cutcheck.view.diagram;

import io.cutcheck.query.Outcome.NamedSchedule;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;

/** Gives every event a logical time that is later than those of the events it depends on. */
final class LogicalTimes {
  private LogicalTimes() {}

  /**
   * Lamport time, counted from the cut in both directions: events in it have times below 0, as late
   * as they can be, and the others are as early as they can be. So the cut is a straight line.
   */
  static int[] around(Trace trace, int[] cut) {
    Events events = trace.events();
    Messages messages = trace.messages();
    int[] times = new int[events.count()];
    for (int rank = times.length - 1; rank >= 0; rank--) {
      int event = trace.eventAt(rank);
      if (events.isIn(event, cut)) {
        // Events outside the cut still have the time 0.
        boolean last = event + 1 == events.first(events.processOf(event) + 1);
        int next = last ? 0 : times[event + 1];
        for (int sent = messages.firstSent(event); sent < messages.firstSent(event + 1); sent++) {
          int receive = messages.receiveEvent(sent);
          next = receive == Messages.LOST ? next : Math.min(next, times[receive]);
        }
        times[event] = next - 1;
      }
    }
    for (int rank = 0; rank < times.length; rank++) {
      int event = trace.eventAt(rank);
      if (!events.isIn(event, cut)) {
        int previous = events.numberOf(event) == 1 ? -1 : Math.max(-1, times[event - 1]);
        for (int at = messages.firstReceipt(event); at < messages.firstReceipt(event + 1); at++) {
          previous = Math.max(previous, times[messages.sendEvent(messages.received(at))]);
        }
        times[event] = previous + 1;
      }
    }
    return times;
  }

  /** Each event's step in the schedule. */
  static int[] along(Trace trace, NamedSchedule schedule) {
    int[] processes = schedule.processes().stream().mapToInt(trace::processNamed).toArray();
    int[] done = new int[trace.events().processCount()];
    int[] times = new int[trace.events().count()];
    int step = 0;
    for (int turn = 0; turn < schedule.turns().turns(); turn++) {
      int process = processes[schedule.turns().process(turn)];
      for (int left = schedule.turns().length(turn); left > 0; left--) {
        times[trace.events().event(process, ++done[process])] = step++;
      }
    }
    return times;
  }
}
