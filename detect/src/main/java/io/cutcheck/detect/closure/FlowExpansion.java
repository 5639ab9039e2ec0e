package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;

/**
 * Undoes the {@link Contraction} of a whole order for a flow, without raising its bound. Each arc's
 * flow goes to the edge that it stands for, and each group's excess to one of its events.
 */
final class FlowExpansion {
  private FlowExpansion() {}

  static Flow of(EventBox box, Contraction contraction, long[] weightOfEvent) {
    EventOrder order = box.order();
    long[] flow = contraction.network.flow;
    long[] alongEdge = new long[order.needs().count()];
    for (int arc = 0; arc < flow.length; arc++) {
      if (contraction.origin[arc] >= 0) {
        alongEdge[contraction.origin[arc]] = flow[arc];
      }
    }
    if (order.hasGroups()) {
      new CycleRouting(order, excesses(order, contraction, weightOfEvent, alongEdge), alongEdge)
          .settleAll();
    }
    return new Flow(alongEdge);
  }

  private static long[] excesses(
      EventOrder order, Contraction contraction, long[] weightOfEvent, long[] alongEdge) {
    long[] excess = weightOfEvent.clone();
    long[] flow = contraction.network.flow;
    for (int arc = 0; arc < flow.length; arc++) {
      if (contraction.origin[arc] < 0) {
        excess[~contraction.origin[arc]] -= flow[arc];
        excess[~contraction.origin[arc] - 1] += flow[arc];
      }
    }
    Edges needs = order.needs();
    for (int event = 0; event < excess.length; event++) {
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        excess[event] -= alongEdge[edge];
        excess[needs.target(edge)] += alongEdge[edge];
      }
    }
    return excess;
  }
}
