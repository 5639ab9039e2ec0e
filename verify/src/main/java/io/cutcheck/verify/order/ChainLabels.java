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
  private static final int SAMPLES = 101;

  /** Labels for the whole run, with so many ticks, that order nothing yet. */
  static ChainLabels blank(Run run, int ticks) {
    int[] empty = new int[run.processes() + 1];
    int[] full = Arrays.copyOf(run.fullCut(), empty.length);
    full[run.processes()] = ticks;
    return new ChainLabels(
        new EventLabels(empty, full, 0), new EventLabels(empty, full, EventLabels.NEVER));
  }

  /** The labels of the whole run; or nothing, if the events are no chain. */
  static Optional<ChainLabels> of(HappenedBefore order, int[] chain, Meter meter) {
    Run run = order.run();
    if (!order.hasTicks() && Arrays.equals(chain, order.clocks.sweep().longestChain)) {
      return Optional.of(order.clocks.longestChain(meter).labels());
    }
    if (chain.length == order.tickCount()
        && IntStream.range(0, chain.length).allMatch(i -> chain[i] == run.events() + i)) {
      return Optional.ofNullable(order.ticks);
    }
    ChainLabels labels = blank(run, order.tickCount()).with(chain);
    if (IntStream.of(chain).anyMatch(event -> event < run.events())) {
      order.clocks.sweep().spread(labels, meter);
    }
    for (int i = 1; i < chain.length; i++) {
      boolean byTicks =
          chain[i] != chain[i - 1]
              && order.firstTickAfter(chain[i - 1]) <= order.lastTickBefore(chain[i]);
      if (!byTicks && (chain[i] >= run.events() || labels.lastBefore(chain[i], run) != i)) {
        return Optional.empty();
      }
    }
    if (order.hasTicks()) {
      labels.addPathsByTicks(order, chain);
    }
    return Optional.of(labels);
  }

  /**
   * The ticks are a chain themselves, and their labels have been spread. So a path goes through one
   * exactly if the first tick after its start is no later than the last before its end.
   */
  private void addPathsByTicks(HappenedBefore order, int[] chain) {
    int beyond = order.tickCount() + 1;
    // By tick, the last position in its past and the first in its future.
    int[] last = new int[beyond + 1];
    int[] first = new int[beyond + 1];
    Arrays.fill(first, EventLabels.NEVER);
    for (int position = 1; position <= chain.length; position++) {
      last[order.firstTickAfter(chain[position - 1])] = position;
      int tick = order.lastTickBefore(chain[position - 1]);
      first[tick] = Math.min(first[tick], position);
    }
    for (int tick = 1; tick <= beyond; tick++) {
      last[tick] = Math.max(last[tick], last[tick - 1]);
      first[beyond - tick] = Math.min(first[beyond - tick], first[beyond - tick + 1]);
    }
    raise(past.labels, last, order.ticks.past.labels);
    lower(future.labels, first, order.ticks.future.labels);
  }

  private static void raise(int[] labels, int[] byTick, int[] ticks) {
    for (int event = 0; event < labels.length; event++) {
      labels[event] = Math.max(labels[event], byTick[ticks[event]]);
    }
  }

  private static void lower(int[] labels, int[] byTick, int[] ticks) {
    for (int event = 0; event < labels.length; event++) {
      labels[event] = Math.min(labels[event], byTick[Math.min(ticks[event], byTick.length - 1)]);
    }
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

  /** About what share of a chain of this length is neither before nor after a typical event. */
  double unorderedShare(Run run, int length) {
    int[] widths = new int[SAMPLES];
    for (int sample = 0; sample < SAMPLES; sample++) {
      int event = (int) ((long) sample * run.events() / SAMPLES);
      widths[sample] = Math.min(future.labels[event], length + 1) - past.labels[event];
    }
    Arrays.sort(widths);
    return (double) widths[SAMPLES / 2] / length;
  }

  /** For labels of the whole run. */
  void set(int event, int last, int first) {
    past.labels[event] = last;
    future.labels[event] = first;
  }
}
