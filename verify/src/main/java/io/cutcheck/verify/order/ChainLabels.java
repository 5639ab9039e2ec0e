package io.cutcheck.verify.order;

import io.cutcheck.query.Schedule;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.Ticks;
import java.util.Arrays;

/**
 * Labels every event against one chain, whose positions are numbered from 1: with the last position
 * in its past, and the first in its future, itself included. If {@code future[e] <= past[f]}, every
 * cut that has f has e. Both labels rise along each process. (This is one column of a chain
 * decomposition: Jagadish 1990.)
 */
public record ChainLabels(int[] past, int[] future) {
  /** The future label of an event that no position of the chain depends on. */
  public static final int NEVER = Ticks.NONE;

  private static final int EVENTS_BETWEEN_POLLS = 1 << 16;

  /** The chain is the given events, each of which happens before the next. */
  public static ChainLabels ofEvents(Run run, int[] chain, Meter meter) {
    int[] past = new int[run.events()];
    int[] future = new int[past.length];
    Arrays.fill(future, NEVER);
    for (int position = 1; position <= chain.length; position++) {
      past[chain[position - 1]] = position;
      future[chain[position - 1]] = position;
    }
    return spread(run, past, future, meter);
  }

  /** The chain is all events, in the order of a faultless schedule. */
  public static ChainLabels ofSchedule(Run run, Schedule schedule) {
    int[] positions = new int[run.events()];
    int[] done = new int[run.processes()];
    for (int turn = 0, position = 0; turn < schedule.turns(); turn++) {
      int process = schedule.process(turn);
      for (int step = 0; step < schedule.length(turn); step++) {
        positions[run.first(process) + done[process]++] = ++position;
      }
    }
    return new ChainLabels(positions, positions);
  }

  /** Carries past labels forwards along the causal order, and future labels backwards. */
  static ChainLabels spread(Run run, int[] past, int[] future, Meter meter) {
    int[] order = run.topologicalOrder();
    for (int from = 0; from < order.length; from += EVENTS_BETWEEN_POLLS) {
      int to = Math.min(order.length, from + EVENTS_BETWEEN_POLLS);
      pullForwards(run, past, from, to, 0);
      pushBackwards(run, future, order.length - to, order.length - from);
      meter.poll(EVENTS_BETWEEN_POLLS);
    }
    return new ChainLabels(past, future);
  }

  /** Raises each label in a stretch of the order to those of its predecessors, plus a step. */
  static void pullForwards(Run run, int[] labels, int from, int to, int step) {
    int[] order = run.topologicalOrder();
    int[] firstReceipts = run.firstReceipts();
    int[] sends = run.sendsReceived();
    for (int rank = from; rank < to; rank++) {
      int event = order[rank];
      int label = run.number(event) > 1 ? labels[event - 1] : 0;
      for (int slot = firstReceipts[event]; slot < firstReceipts[event + 1]; slot++) {
        label = Math.max(label, labels[sends[slot]]);
      }
      labels[event] = Math.max(labels[event], label + step);
    }
  }

  private static void pushBackwards(Run run, int[] labels, int from, int to) {
    int[] order = run.topologicalOrder();
    int[] firstReceipts = run.firstReceipts();
    int[] sends = run.sendsReceived();
    for (int rank = to - 1; rank >= from; rank--) {
      int event = order[rank];
      int label = labels[event];
      if (run.number(event) > 1) {
        labels[event - 1] = Math.min(labels[event - 1], label);
      }
      for (int slot = firstReceipts[event]; slot < firstReceipts[event + 1]; slot++) {
        labels[sends[slot]] = Math.min(labels[sends[slot]], label);
      }
    }
  }

  /** Whether the chain shows that every cut with the later event has the earlier one. */
  public boolean orders(int earlier, int later) {
    return future[earlier] <= past[later];
  }
}
