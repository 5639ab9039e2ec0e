package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Labels every event against one chain, whose positions are numbered from 1: with the last position
 * in its past, and the first in its future, itself included. If the future label of e is at most
 * the past label of f, every cut that has f has e. (This is one column of a chain decomposition:
 * Jagadish 1990.)
 */
public record ChainLabels(EventLabels past, EventLabels future) {
  /** Labels for the whole run, with so many ticks, that order nothing yet. */
  static ChainLabels blank(Run run, int ticks) {
    int[] empty = new int[run.processes() + 1];
    int[] full = Arrays.copyOf(run.fullCut(), empty.length);
    full[run.processes()] = ticks;
    return new ChainLabels(
        new EventLabels(empty, full, 0), new EventLabels(empty, full, EventLabels.NEVER));
  }

  /** The labels of the whole run and its ticks; or nothing, if the events are no chain. */
  static Optional<ChainLabels> of(CutInterval whole, int[] chain, Meter meter) {
    HappenedBefore order = whole.order();
    ChainLabels labels = blank(whole.run(), whole.width(order.tickProcess())).with(chain);
    if (IntStream.of(chain).anyMatch(event -> event < whole.run().events())) {
      order.clocks.sweep().spread(labels, meter);
    }
    for (int i = 1; i < chain.length; i++) {
      boolean followsTick =
          chain[i - 1] != chain[i]
              && order.firstTickAfter(chain[i - 1]) <= order.lastTickBefore(chain[i]);
      if (!followsTick && labels.lastBefore(chain[i], whole.run()) != i) {
        return Optional.empty();
      }
    }
    if (order.hasTicks()) {
      labels.spreadThroughTicks(chain, order);
    }
    return Optional.of(labels);
  }

  /** Gives the chain's own events their positions. */
  ChainLabels with(int[] chain) {
    for (int position = 1; position <= chain.length; position++) {
      set(chain[position - 1], position, position);
    }
    return this;
  }

  /** The greatest past label among the events that directly precede one of the run. */
  private int lastBefore(int event, Run run) {
    if (event >= run.events()) {
      return 0;
    }
    int last = past.at(run.processOf(event), run.number(event) - 1);
    for (int slot = run.firstReceipts()[event]; slot < run.firstReceipts()[event + 1]; slot++) {
      last = Math.max(last, past.labels[run.sendsReceived()[slot]]);
    }
    return last;
  }

  /**
   * A path that passes a tick leads from the first one after its start to the last before its end.
   */
  private void spreadThroughTicks(int[] chain, HappenedBefore order) {
    int events = order.run().events();
    int ticks = past.labels.length - events;
    int[] last = new int[ticks + 2];
    int[] first = new int[ticks + 2];
    Arrays.fill(first, EventLabels.NEVER);
    for (int position = 1; position <= chain.length; position++) {
      last[order.firstTickAfter(chain[position - 1])] = position;
      int before = order.lastTickBefore(chain[position - 1]);
      first[before] = Math.min(first[before], position);
    }
    for (int tick = 1; tick <= ticks; tick++) {
      last[tick] = Math.max(last[tick], last[tick - 1]);
      first[ticks + 1 - tick] = Math.min(first[ticks + 1 - tick], first[ticks + 2 - tick]);
    }
    for (int event = 0; event < past.labels.length; event++) {
      set(
          event,
          Math.max(past.labels[event], last[order.lastTickBefore(event)]),
          Math.min(future.labels[event], first[order.firstTickAfter(event)]));
    }
  }

  /** For labels of the whole run. */
  void set(int event, int last, int first) {
    past.labels[event] = last;
    future.labels[event] = first;
  }
}
