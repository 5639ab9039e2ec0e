package io.cutcheck.detect.order;

import io.cutcheck.trace.ClockTicks;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Trace;
import java.math.BigDecimal;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A bound on clock skew as edges between real events. Counting cuts needs these, since a process of
 * ticks would give one cut for each position of the ticks. An event gets an edge only to those that
 * neither its predecessor nor a step by way of a third event already implies, so their number
 * follows the events within one skew of each other.
 */
public final class SkewEdges {
  private SkewEdges() {}

  /** The cuts that keep to the bound, which the run allows. Empty if that takes too many edges. */
  public static Optional<EventOrder> orderOf(Trace trace, BigDecimal skew, long mostEdges) {
    Events events = trace.events();
    ClockTicks ticks = new ClockTicks(trace, skew);
    int[] due =
        IntStream.range(0, events.count())
            .filter(e -> ticks.firstAfter(e) != ClockTicks.NEVER)
            .toArray();
    int[] dueAt = IntStream.of(due).map(ticks::firstAfter).toArray();
    Edges byTick = Edges.between(ticks.count() + 1, dueAt, due, due.length);
    // By tick: the last tick that is needed by some event which that tick needs.
    int[] implied = new int[ticks.count() + 1];
    for (int event : due) {
      implied[ticks.firstAfter(event)] =
          Math.max(implied[ticks.firstAfter(event)], ticks.lastBefore(event));
    }
    Implications edges = new Implications(events);
    long count = 0;
    for (int process = 0; process < events.processCount(); process++) {
      int passed = 0;
      for (int event = events.first(process); event < events.first(process + 1); event++) {
        int tick = ticks.lastBefore(event);
        if (tick > passed) {
          int end = byTick.first(tick + 1);
          for (int edge = byTick.first(Math.max(passed, implied[tick]) + 1); edge < end; edge++) {
            if (++count > mostEdges) {
              return Optional.empty();
            }
            edges.add(event, byTick.target(edge));
          }
          passed = tick;
        }
      }
    }
    return EventOrder.of(trace).slice(edges);
  }
}
