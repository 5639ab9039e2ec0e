package io.cutcheck.detect.closure;

import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Timeline;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * For each tick of an order's {@link Timeline}, a weight that no cut of that tick exceeds.
 *
 * <p>Given the tick, each process is confined to a range of states. Letting each take the heaviest
 * of its range, whatever the others do, forgets only the causal paths that avoid the hub. Both ends
 * of a range move only forward, so this is a sliding-window maximum. Cost: the sum's steps, with no
 * graph.
 */
final class TickCeiling {

  private final Timeline timeline;

  private final long[] heights;

  // While a part is added, or taken away: each tick's change from the one before.
  private long[] changes;
  private int sign;

  // The states of one process that may yet be its heaviest: weights fall as their last ticks rise.
  private long[] weights = new long[16];
  private int[] lastTicks = new int[16];
  private int front;
  private int back;
  private long current;

  TickCeiling(EventOrder order, WeightedSum sum, PartTotals earlier) {
    timeline = order.timeline();
    heights = new long[timeline.lastTick() + 2];
    int[] least = order.least();
    int[] greatest = order.greatest();
    long[] all =
        earlier.of(
            sum,
            heights.length,
            (part, process, itsSign, totals) -> {
              changes = totals;
              sign = itsSign;
              int beforeFirst = order.events().first(process) - 1;
              if (order.forbiddenAfter().isEmpty() && (part.neverFalls() || part.neverRises())) {
                addCounter(
                    part, beforeFirst, part.stepAt(least[process]), part.stepAt(greatest[process]));
              } else {
                addProcess(
                    order.forbiddenAfter(), part, beforeFirst, least[process], greatest[process]);
              }
            });
    long height = 0;
    for (int tick = 0; tick < heights.length; tick++) {
      height += all[tick];
      heights[tick] = height;
    }
  }

  long at(int tick) {
    return heights[tick];
  }

  /** The first tick where the ceiling is highest. */
  int highestTick() {
    int highest = 0;
    for (int tick = 1; tick <= timeline.lastTick(); tick++) {
      highest = heights[tick] > heights[highest] ? tick : highest;
    }
    return highest;
  }

  /** The lowest tick in each of so many equal stretches, lowest first. */
  List<Integer> lowestTicks(int count) {
    int width = timeline.lastTick() / count + 1;
    List<Integer> lowest = new ArrayList<>();
    for (int tick = 0; tick <= timeline.lastTick(); tick++) {
      if (tick % width == 0) {
        lowest.add(tick);
      } else if (heights[tick] < heights[lowest.getLast()]) {
        lowest.set(lowest.size() - 1, tick);
      }
    }
    lowest.sort(Comparator.comparingLong(this::at));
    return lowest;
  }

  /** A part that only rises takes each step as soon as it can, and one that falls when it must. */
  private void addCounter(StepFunction part, int beforeFirst, int firstStep, int lastStep) {
    changes[0] += sign * (part.value(firstStep) - part.value(0));
    for (int step = firstStep + 1; step <= lastStep; step++) {
      int event = beforeFirst + part.start(step);
      changes[part.neverFalls() ? timeline.since(event) : timeline.until(event) + 1] +=
          sign * (part.value(step) - part.value(step - 1));
    }
  }

  private void addProcess(
      BitSet forbidden, StepFunction part, int beforeFirst, int least, int greatest) {
    front = 0;
    back = 0;
    current = 0;
    int firstTick = 0;
    int nextAllowed = -1; // the first event, from the step's own on, that leads to an allowed state
    int step = part.stepAt(least);
    for (; part.end(step) <= greatest; step++) {
      int event = beforeFirst + part.start(step + 1);
      if (nextAllowed < event) {
        offer(part.value(step) - part.value(0), firstTick, timeline.until(event));
        nextAllowed = forbidden.isEmpty() ? event : forbidden.nextClearBit(event);
      }
      firstTick = timeline.since(event);
    }
    offer(part.value(step) - part.value(0), firstTick, timeline.lastTick());
    expire(timeline.lastTick() + 1);
  }

  /** The process can have this weight from the one tick to the other. */
  private void offer(long weight, int firstTick, int lastTick) {
    expire(firstTick);
    while (front < back && weights[back - 1] <= weight) {
      back--;
    }
    if (front == back) {
      front = 0;
      back = 0;
      change(firstTick, weight);
    } else if (lastTicks[back - 1] == lastTick) {
      return;
    }
    if (back == weights.length) {
      makeRoom();
    }
    weights[back] = weight;
    lastTicks[back++] = lastTick;
  }

  private void makeRoom() {
    int size = back - front;
    weights = Arrays.copyOfRange(weights, front, back + size + 16);
    lastTicks = Arrays.copyOfRange(lastTicks, front, back + size + 16);
    front = 0;
    back = size;
  }

  private void expire(int tick) {
    while (front < back && lastTicks[front] < tick) {
      if (++front < back) {
        change(lastTicks[front - 1] + 1, weights[front]);
      }
    }
  }

  private void change(int tick, long weight) {
    changes[tick] += sign * (weight - current);
    current = weight;
  }
}
