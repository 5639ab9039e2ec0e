package io.cutcheck.detect.order;

import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Runs a whole run's events lazily: none before something that was asked for needs it. */
public final class LazyScheduler {
  private final EventOrder order;
  private final Events events;
  private final IntConsumer onEvent;

  /** By process, its first event that has not run. */
  private final int[] next;

  private final IntArrayList wanted = new IntArrayList();

  public LazyScheduler(EventOrder order, IntConsumer onEvent) {
    this.order = order;
    this.events = order.events();
    this.onEvent = onEvent;
    this.next = IntStream.range(0, events.processCount()).map(events::first).toArray();
  }

  /** Runs the event, after all that it needs. */
  public void runThrough(int event) {
    Edges needs = order.needs();
    wanted.push(event);
    while (!wanted.isEmpty()) {
      int waiting = wanted.size();
      int process = events.processOf(wanted.topInt());
      if (next[process] > wanted.topInt()) {
        wanted.popInt();
        continue;
      }
      for (int edge = needs.first(next[process]); edge < needs.first(next[process] + 1); edge++) {
        if (!hasRun(needs.target(edge))) {
          wanted.push(needs.target(edge));
        }
      }
      if (wanted.size() == waiting) {
        onEvent.accept(next[process]++);
      }
    }
  }

  /** Runs all other events. */
  public void finish() {
    for (int rank = 0; rank < order.openCount(); rank++) {
      if (!hasRun(order.eventAt(rank))) {
        onEvent.accept(order.eventAt(rank));
      }
    }
  }

  private boolean hasRun(int event) {
    return event < next[events.processOf(event)];
  }
}
