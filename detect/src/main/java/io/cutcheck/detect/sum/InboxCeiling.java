package io.cutcheck.detect.sum;

import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import java.util.Arrays;

/**
 * Bounds the weight of the messages that are in flight to one process. A message can be in flight
 * only from the last state of its destination that its sender had heard of directly, until it is
 * received. So each is an interval of that process's states, and a difference array adds them up.
 * Cost: one pass over the run for all inboxes, and then each one's messages and events.
 */
public final class InboxCeiling {
  private final Events events;
  private final Messages messages;

  /** By message, the first state of its destination in which it can be in flight. */
  private final int[] firstState;

  public InboxCeiling(Trace trace) {
    events = trace.events();
    messages = trace.messages();
    firstState = new int[messages.count()];
    int[] heard = new int[events.processCount()];
    for (int process = 0; process < heard.length; process++) {
      Arrays.fill(heard, 0);
      followSender(process, heard);
    }
  }

  /** Whether all the messages go to one process, and none has a negative weight. */
  public static boolean isInbox(InFlightSum flight, Messages messages) {
    int destination = messages.destination(flight.message(0));
    int entry = 1;
    while (entry < flight.size() && messages.destination(flight.message(entry)) == destination) {
      entry++;
    }
    return entry == flight.size() && flight.lightest() > 0;
  }

  /** A weight that the inbox exceeds at no consistent cut. */
  public long of(InFlightSum inbox) {
    int process = messages.destination(inbox.message(0));
    int beforeFirst = events.first(process) - 1;
    long[] changes = new long[events.countOf(process) + 1];
    for (int entry = 0; entry < inbox.size(); entry++) {
      int message = inbox.message(entry);
      changes[firstState[message]] += inbox.weight(entry);
      if (messages.receiveEvent(message) != Messages.LOST) {
        changes[messages.receiveEvent(message) - beforeFirst] -= inbox.weight(entry);
      }
    }
    long weight = 0;
    long most = 0;
    for (long change : changes) {
      weight += change;
      most = Math.max(most, weight);
    }
    return most;
  }

  private void followSender(int process, int[] heard) {
    int[] sends = messages.sendsReceived();
    int slot = messages.firstReceipt(events.first(process));
    int end = messages.firstSent(events.first(process + 1));
    for (int message = messages.firstSent(events.first(process)); message < end; message++) {
      int event = messages.sendEvent(message);
      for (; slot < messages.firstReceipt(event + 1); slot++) {
        int other = events.processOf(sends[slot]);
        heard[other] = Math.max(heard[other], sends[slot] - events.first(other) + 1);
      }
      heard[process] = event - events.first(process) + 1;
      firstState[message] = heard[messages.destination(message)];
    }
  }
}
