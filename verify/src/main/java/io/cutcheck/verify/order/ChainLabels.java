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

  /** The labels of the whole run, by its messages; or nothing, if the events are no chain. */
  static Optional<ChainLabels> of(RunClocks clocks, int[] chain, Meter meter) {
    ChainLabels labels = clocks.sweep().spread(blank(clocks.run(), 0).with(chain), meter);
    return Optional.of(labels)
        .filter(
            _ ->
                IntStream.range(1, chain.length)
                    .allMatch(i -> labels.lastBefore(chain[i], clocks.run()) == i));
  }

  /** Gives the chain's own events their positions. */
  ChainLabels with(int[] chain) {
    for (int position = 1; position <= chain.length; position++) {
      set(chain[position - 1], position, position);
    }
    return this;
  }

  /** The greatest past label among the events that directly precede this one. */
  private int lastBefore(int event, Run run) {

    int last = past.at(run.processOf(event), run.number(event) - 1);
    for (int slot = run.firstReceipts()[event]; slot < run.firstReceipts()[event + 1]; slot++) {
      last = Math.max(last, past.labels[run.sendsReceived()[slot]]);
    }
    return last;
  }

  /** For labels of the whole run. */
  void set(int event, int last, int first) {
    past.labels[event] = last;
    future.labels[event] = first;
  }
}
