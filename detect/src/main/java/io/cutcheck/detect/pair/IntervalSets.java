package io.cutcheck.detect.pair;

import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.trace.Messages;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds the intervals for each side of a pair condition. Each set of them ends on one process: the
 * stretches in which a guard is true and some values stay the same, or the messages on their way to
 * that process.
 */
final class IntervalSets {
  final Intervals intervals;
  private final IntArrayList processes = new IntArrayList();
  private final IntArrayList sideOfInterval = new IntArrayList();
  private final IntArrayList firstIntervals = IntArrayList.of(0);

  IntervalSets(EventOrder order) {
    this.intervals = new Intervals(order);
  }

  /** Adds a side and returns its number. A null guard is always true. */
  int addStates(int process, StepFunction guard, List<StepFunction> values) {
    List<StepFunction> all = new ArrayList<>(values);
    if (guard != null) {
      all.add(guard);
    }
    int[] steps = new int[all.size()];
    for (int state = 0, end; state != Integer.MAX_VALUE; state = end) {
      end = Integer.MAX_VALUE;
      for (int i = 0; i < steps.length; i++) {
        steps[i] += all.get(i).end(steps[i]) == state ? 1 : 0;
        end = Math.min(end, all.get(i).end(steps[i]));
      }
      if (guard == null || guard.value(steps[steps.length - 1]) != 0) {
        intervals.addStates(process, state, end);
      }
    }
    return close(process);
  }

  /** Adds a side for each process that the messages go to. */
  void addMessages(InFlightSum flight) {
    Messages messages = intervals.order.trace().messages();
    Int2ObjectMap<IntArrayList> byDestination = new Int2ObjectRBTreeMap<>();
    for (int entry = 0; entry < flight.size(); entry++) {
      int message = flight.message(entry);
      byDestination
          .computeIfAbsent(messages.destination(message), _ -> new IntArrayList())
          .add(message);
    }
    for (Int2ObjectMap.Entry<IntArrayList> inbox : byDestination.int2ObjectEntrySet()) {
      inbox.getValue().forEach(intervals::addMessage);
      close(inbox.getIntKey());
    }
  }

  private int close(int process) {
    while (sideOfInterval.size() < intervals.size()) {
      sideOfInterval.add(count());
    }
    processes.add(process);
    firstIntervals.add(intervals.size());
    return count() - 1;
  }

  int count() {
    return processes.size();
  }

  int process(int side) {
    return processes.getInt(side);
  }

  /** A side's intervals are those from its first up to the next side's first. */
  int first(int side) {
    return firstIntervals.getInt(side);
  }

  int sideOf(int interval) {
    return sideOfInterval.getInt(interval);
  }

  /** The first state of an interval of states. */
  int state(int interval) {
    int start = intervals.start(interval);
    return start == Intervals.NO_EVENT ? 0 : intervals.order.events().numberOf(start);
  }
}
