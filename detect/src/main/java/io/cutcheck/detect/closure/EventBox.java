package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.trace.Events;

/** The cuts of an order that lie between two of them. Its events are those in only the greater. */
final class EventBox {
  private final EventOrder order;
  private final Events events;
  private final int[] least;
  private final int[] greatest;

  EventBox(EventOrder order, int[] least, int[] greatest) {
    this.order = order;
    this.events = order.events();
    this.least = least;
    this.greatest = greatest;
  }

  static EventBox of(EventOrder order) {
    return new EventBox(order, order.least(), order.greatest());
  }

  EventOrder order() {
    return order;
  }

  int processCount() {
    return least.length;
  }

  /** The process's events in the box are {@code from(process)} up to {@code to(process)}. */
  int from(int process) {
    return events.first(process) + least[process];
  }

  int to(int process) {
    return events.first(process) + greatest[process];
  }

  /** For an event that one in the box needs: whether it is in the box too. */
  boolean holdsNeeded(int event) {
    return event >= from(events.processOf(event));
  }

  long size() {
    long size = 0;
    for (int process = 0; process < least.length; process++) {
      size += greatest[process] - least[process];
    }
    return size;
  }

  boolean isEmpty() {
    for (int process = 0; process < least.length; process++) {
      if (least[process] > greatest[process]) {
        return true;
      }
    }
    return false;
  }

  /**
   * The cut, less the last events of each process where nothing needs them and they add nothing.
   */
  int[] trim(int[] cut, long[] weightOfEvent) {
    Edges needs = order.needs();
    int[] needed = least.clone();
    for (int process = 0; process < cut.length; process++) {
      int end = needs.first(events.first(process) + cut[process]);
      for (int edge = needs.first(from(process)); edge < end; edge++) {
        int target = needs.target(edge);
        int other = events.processOf(target);
        needed[other] = Math.max(needed[other], events.numberOf(target));
      }
    }
    int[] trimmed = cut.clone();
    for (int process = 0; process < cut.length; process++) {
      long dropped = 0;
      for (int state = cut[process]; state > needed[process]; state--) {
        dropped += weightOfEvent[events.event(process, state)];
        if (dropped <= 0) {
          trimmed[process] = state - 1;
          dropped = 0;
        }
      }
    }
    return trimmed;
  }
}
