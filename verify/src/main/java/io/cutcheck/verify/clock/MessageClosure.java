package io.cutcheck.verify.clock;

import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Follows messages from a box's pinned processes: the least cut gets the send of all that it
 * receives, and the greatest loses the receive of all that it does not send. A walk stops at the
 * box's start, and at events that a window already puts inside or outside with all that they imply.
 */
record MessageClosure(Run run, OrderedBox box, ChainLabels[] chains) {
  /** Returns the number of events visited. */
  long raiseLower() {
    int[] firstReceipts = run.firstReceipts();
    int[] sends = run.sendsReceived();
    int[] followed = new int[box.lower.length];
    Arrays.setAll(followed, box::startLower);
    IntArrayList open = new IntArrayList(box.pinned);
    long events = 0;
    while (!open.isEmpty() && !box.isEmpty()) {
      int process = open.popInt();
      int floor = run.first(process) + followed[process];
      followed[process] = box.lower[process];
      for (int event = run.first(process) + followed[process] - 1;
          event >= floor && !isInside(event);
          event--, events++) {
        for (int slot = firstReceipts[event]; slot < firstReceipts[event + 1]; slot++) {
          int sender = run.processOf(sends[slot]);
          int state = sends[slot] - run.first(sender) + 1;
          if (state > followed[sender]) {
            box.narrow(sender, state, Integer.MAX_VALUE);
            open.add(sender);
          }
        }
      }
    }
    return events;
  }

  /** Returns the number of events visited. */
  long dropUpper() {
    int[] followed = new int[box.upper.length];
    Arrays.setAll(followed, box::startUpper);
    IntArrayList open = new IntArrayList(box.pinned);
    long events = 0;
    while (!open.isEmpty() && !box.isEmpty()) {
      int process = open.popInt();
      int end = run.first(process) + followed[process];
      followed[process] = box.upper[process];
      for (int event = run.first(process) + followed[process];
          event < end && !isOutside(event);
          event++, events++) {
        for (int message = run.firstSent(event); message < run.firstSent(event + 1); message++) {
          int receiver = run.destination(message);
          int state = run.receive(message) - run.first(receiver);
          if (run.receive(message) != Run.LOST && state < followed[receiver]) {
            box.narrow(receiver, 0, state);
            open.add(receiver);
          }
        }
      }
    }
    return events;
  }

  private boolean isInside(int event) {
    for (int chain = 0; chain < chains.length; chain++) {
      if (chains[chain].future()[event] <= box.floor(chain)) {
        return true;
      }
    }
    return false;
  }

  private boolean isOutside(int event) {
    for (int chain = 0; chain < chains.length; chain++) {
      if (chains[chain].past()[event] >= box.ceiling(chain)) {
        return true;
      }
    }
    return false;
  }
}
