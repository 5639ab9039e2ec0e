package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.trace.Events;

/**
 * The cuts of an order that lie between two of them. Its events are those in only the greater. They
 * have <em>places</em> from 0, process by process, so that work on a box costs only its size.
 */
final class EventBox {
  final EventOrder order;

  /** A process's events in the box are {@code from[process]} up to {@code to[process]}. */
  final int[] from;

  final int[] to;

  /** Added to an event of the process, this gives its place. */
  final int[] shift;

  final int size;

  EventBox(EventOrder order, int[] least, int[] greatest) {
    Events events = order.events();
    this.order = order;
    from = new int[least.length];
    to = new int[least.length];
    shift = new int[least.length];
    int places = 0;
    for (int process = 0; process < least.length; process++) {
      from[process] = events.first(process) + least[process];
      to[process] = events.first(process) + greatest[process];
      shift[process] = places - from[process];
      places += to[process] - from[process];
    }
    size = places;
  }

  /** How many edges leave the box's events. */
  int edgeCount() {
    int count = 0;
    for (int process = 0; process < from.length; process++) {
      count += order.needs().first(to[process]) - order.needs().first(from[process]);
    }
    return count;
  }
}
