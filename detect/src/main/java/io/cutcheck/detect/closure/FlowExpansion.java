package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Turns the flow of a {@link Contraction} back into a flow between the events of different
 * processes, without raising the bound that it proves. Each arc's flow goes to the edge that it
 * stands for, and each group's excess to one of its events. Flow along a process is left out: the
 * checker lets each process take its best state instead.
 */
final class FlowExpansion {
  private final EventOrder order;
  private final Events events;
  private final Edges needs;
  private final long[] weightOfEvent;
  private final IntArrayList from = new IntArrayList();
  private final IntArrayList to = new IntArrayList();
  private final LongArrayList amounts = new LongArrayList();

  // Only for an order with groups. Each box uses its own part of them.
  private long[] excess;
  private CycleRouting routing;

  FlowExpansion(EventOrder order, long[] weightOfEvent) {
    this.order = order;
    this.events = order.events();
    this.needs = order.needs();
    this.weightOfEvent = weightOfEvent;
  }

  /** The flow, with its events numbered as in the run. */
  Flow of(EventBox box, Contraction contraction) {
    from.clear();
    to.clear();
    amounts.clear();
    long[] flow = contraction.network.flow;
    for (int arc = 0; arc < flow.length; arc++) {
      int edge = contraction.origin[arc];
      if (flow[arc] > 0 && edge >= 0) {
        add(contraction.source[arc], needs.target(edge), flow[arc]);
      }
    }
    if (order.hasGroups()) {
      settleGroups(box, contraction);
    }
    return new Flow(from.toIntArray(), to.toIntArray(), amounts.toLongArray());
  }

  private void settleGroups(EventBox box, Contraction contraction) {
    if (routing == null) {
      excess = new long[weightOfEvent.length];
      routing = new CycleRouting(order, excess, this::add);
    }
    for (int process = 0; process < box.processCount(); process++) {
      int first = box.from(process);
      System.arraycopy(weightOfEvent, first, excess, first, box.to(process) - first);
    }
    long[] flow = contraction.network.flow;
    for (int arc = 0; arc < flow.length; arc++) {
      int edge = contraction.origin[arc];
      int source = contraction.source[arc];
      excess[source] -= flow[arc];
      excess[edge < 0 ? source - 1 : needs.target(edge)] += flow[arc];
    }
    routing.settleAll(box);
  }

  private void add(int event, int needed, long amount) {
    if (amount > 0 && events.processOf(event) != events.processOf(needed)) {
      from.add(event);
      to.add(needed);
      amounts.add(amount);
    }
  }
}
