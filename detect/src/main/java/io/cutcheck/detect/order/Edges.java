package io.cutcheck.detect.order;

import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;

/**
 * Edges between events in flat arrays: those that leave event {@code e} are {@code first(e)} up to
 * {@code first(e + 1)}.
 */
public final class Edges {
  private final int[] first;
  private final int[] targets;

  /** Takes the arrays over. */
  public Edges(int[] first, int[] targets) {
    this.first = first;
    this.targets = targets;
  }

  /** From each receive to its send. */
  static Edges toSends(Messages messages) {
    int[] first = messages.firstReceipts();
    int[] sends = new int[first[first.length - 1]];
    for (int slot = 0; slot < sends.length; slot++) {
      sends[slot] = messages.sendEvent(messages.received(slot));
    }
    return new Edges(first, sends);
  }

  /** From each send to its receive. Messages are numbered by send, so nothing need be sorted. */
  static Edges toReceives(Trace trace) {
    Messages messages = trace.messages();
    int[] first = new int[trace.events().count() + 1];
    int[] receives = new int[messages.firstReceipt(trace.events().count())];
    int found = 0;
    for (int message = 0; message < messages.count(); message++) {
      if (messages.receiveEvent(message) != Messages.LOST) {
        receives[found++] = messages.receiveEvent(message);
        first[messages.sendEvent(message) + 1]++;
      }
    }
    for (int event = 1; event < first.length; event++) {
      first[event] += first[event - 1];
    }
    return new Edges(first, receives);
  }

  public int count() {
    return first[first.length - 1];
  }

  public int first(int event) {
    return first[event];
  }

  public int target(int edge) {
    return targets[edge];
  }

  public Edges reversed() {
    int events = first.length - 1;
    int[] ends = new int[events + 1];
    for (int edge = 0; edge < count(); edge++) {
      ends[targets[edge]]++;
    }
    for (int event = 0; event < events; event++) {
      ends[event + 1] += ends[event];
    }
    int[] sources = new int[count()];
    for (int event = events - 1; event >= 0; event--) {
      for (int edge = first[event + 1] - 1; edge >= first[event]; edge--) {
        sources[--ends[targets[edge]]] = event;
      }
    }
    return new Edges(ends, sources);
  }
}
