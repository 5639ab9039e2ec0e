package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.Order;
import io.cutcheck.trace.Events;

/** What contraction must know of an order, whatever the weights. */
final class Shape {
  /** The open events of process {@code p} are {@code from[p]} up to {@code to[p]}. */
  final int[] from;

  final int[] to;
  final EventSet open;

  /** Open events with an edge to an open event. */
  final EventSet needing;

  /** Open events with an edge from an open event. */
  final EventSet needed;

  /** Events in a group of two or more. */
  final EventSet grouped;

  Shape(Order order) {
    Events events = order.events();
    from = order.least();
    to = order.greatest();
    open = new EventSet(events.count());
    needing = new EventSet(events.count());
    needed = new EventSet(events.count());
    grouped = new EventSet(events.count());
    for (int process = 0; process < from.length; process++) {
      from[process] += events.first(process);
      to[process] += events.first(process);
      for (int event = from[process]; event < to[process]; event++) {
        open.add(event);
      }
    }
    for (int process = 0; process < from.length; process++) {
      markEdges(order.needs(), from[process], to[process]);
    }
    for (int rank = 0; rank < order.openCount(); rank++) {
      if (!order.endsGroup(rank)) {
        grouped.add(order.eventAt(rank));
        grouped.add(order.eventAt(rank + 1));
      }
    }
  }

  private void markEdges(Edges needs, int first, int end) {
    for (int event = first; event < end; event++) {
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        int target = needs.target(edge);
        if (open.contains(target)) {
          needing.add(event);
          needed.add(target);
        }
      }
    }
  }
}
