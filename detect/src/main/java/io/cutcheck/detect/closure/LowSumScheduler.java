package io.cutcheck.detect.closure;

import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Looks for a schedule on which a sum stays low. A stretch of the schedule that rises too high is
 * divided at an event in the middle of its longest chain. The event's past must go first and its
 * future last; of the events that are in neither, a flow picks those to go first that leave the sum
 * lowest. Then both halves are treated alike. The problem is NP-hard, so failure proves nothing.
 *
 * <p>Invariant: {@code schedule} is a topological order, as a closed part of a stretch is only ever
 * moved to its front. Cost: a few passes and a flow for each halving.
 */
public final class LowSumScheduler {
  private static final long WORK_PER_EVENT = 24;
  private static final long LEAST_WORK = 1 << 16;
  private static final int NONE = -1;

  // What a place of the stretch is marked with, unless with a node of the network.
  private static final int FIRST = -1;
  private static final int LAST = -2;

  /** Places in the schedule, and what all events before them weigh. */
  private record Stretch(int from, int to, long before) {}

  private final Events events;
  private final Edges needs;
  private final Meter meter;
  private final long[] weightOfEvent;
  private final int[] schedule;
  private final int[] placeOf;
  private final int[] marks;
  private final IntArrayList needed = new IntArrayList();

  private LowSumScheduler(EventOrder order, long[] weightOfEvent, Meter meter) {
    this.meter = meter;
    this.events = order.events();
    this.needs = order.needs();
    this.weightOfEvent = weightOfEvent;
    this.schedule = IntStream.range(0, order.openCount()).map(order::eventAt).toArray();
    this.placeOf = order.ranks().clone();
    this.marks = new int[schedule.length];
  }

  /** The events of a whole run, in an order in which the sum never reaches its bound. */
  public static Optional<int[]> below(EventOrder order, LinearConstraint sum, Meter meter) {
    LowSumScheduler scheduler = new LowSumScheduler(order, sum.weights(order.events()), meter);
    long bound = sum.bound() - sum.sumAt(order.least());
    return bound > 0 && scheduler.lower(bound) ? Optional.of(scheduler.schedule) : Optional.empty();
  }

  private boolean lower(long bound) {
    Deque<Stretch> todo = new ArrayDeque<>(List.of(new Stretch(0, schedule.length, 0)));
    long workLeft = LEAST_WORK + WORK_PER_EVENT * schedule.length;
    while (!todo.isEmpty()) {
      Stretch stretch = todo.pop();
      if (staysBelow(stretch, bound)) {
        continue;
      }
      workLeft -= stretch.to - stretch.from;
      meter.charge(4L * (stretch.to - stretch.from));
      int middle = divide(stretch);
      long valley = stretch.before;
      for (int place = stretch.from; place < middle; place++) {
        valley += weightOfEvent[schedule[place]];
      }
      if (workLeft < 0 || middle == stretch.from || middle == stretch.to || valley >= bound) {
        return false;
      }
      todo.push(new Stretch(middle, stretch.to, valley));
      todo.push(new Stretch(stretch.from, middle, stretch.before));
    }
    return true;
  }

  private boolean staysBelow(Stretch stretch, long bound) {
    long weight = stretch.before;
    for (int place = stretch.from; place < stretch.to && weight < bound; place++) {
      weight += weightOfEvent[schedule[place]];
    }
    return weight < bound;
  }

  /** Moves a light closed part of the stretch to its front, and returns where that ends. */
  private int divide(Stretch stretch) {
    int pivot = middleOfLongestChain(stretch);
    Arrays.fill(marks, stretch.from, stretch.to, 0);
    if (pivot != NONE) {
      markPastAndFuture(stretch, pivot);
    }
    FlowNetwork network = networkOfTheRest(stretch);
    SlidingWindowFlow.solve(network, 0, ClosureTuning.DEFAULT, meter);
    boolean[] chosen = network.reachOfSurplus();
    IntArrayList last = new IntArrayList();
    int next = stretch.from;
    for (int place = stretch.from; place < stretch.to; place++) {
      if (marks[place] == FIRST || marks[place] != LAST && chosen[marks[place]]) {
        schedule[next++] = schedule[place];
      } else {
        last.add(schedule[place]);
      }
    }
    last.getElements(0, schedule, next, last.size());
    for (int place = stretch.from; place < stretch.to; place++) {
      placeOf[schedule[place]] = place;
    }
    return next;
  }

  /** A place that a later one needs, or {@link #NONE}. */
  private int middleOfLongestChain(Stretch stretch) {
    int[] lengths = marks;
    int end = stretch.from;
    for (int place = stretch.from; place < stretch.to; place++) {
      int before = longestNeeded(stretch, place);
      lengths[place] = before == NONE ? 0 : lengths[before] + 1;
      end = lengths[place] > lengths[end] ? place : end;
    }
    int middle = longestNeeded(stretch, end);
    while (middle != NONE && lengths[middle] > lengths[end] / 2) {
      middle = longestNeeded(stretch, middle);
    }
    return middle;
  }

  private int longestNeeded(Stretch stretch, int place) {
    int longest = NONE;
    for (int i = collectNeeded(stretch, place) - 1; i >= 0; i--) {
      int other = needed.getInt(i);
      longest = longest == NONE || marks[other] > marks[longest] ? other : longest;
    }
    return longest;
  }

  private void markPastAndFuture(Stretch stretch, int pivot) {
    marks[pivot] = LAST;
    for (int place = pivot + 1; place < stretch.to; place++) {
      for (int i = collectNeeded(stretch, place) - 1; i >= 0; i--) {
        marks[place] = Math.min(marks[place], marks[needed.getInt(i)]);
      }
    }
    marks[pivot] = FIRST;
    for (int place = pivot; place >= stretch.from; place--) {
      for (int i = marks[place] == FIRST ? collectNeeded(stretch, place) - 1 : -1; i >= 0; i--) {
        marks[needed.getInt(i)] = FIRST;
      }
    }
  }

  /** Marks the unmarked places with their nodes. The heaviest closed set is the lightest here. */
  private FlowNetwork networkOfTheRest(Stretch stretch) {
    LongArrayList weights = new LongArrayList();
    IntArrayList firstOut = IntArrayList.of(0);
    IntArrayList heads = new IntArrayList();
    for (int place = stretch.from; place < stretch.to; place++) {
      if (marks[place] == 0) {
        for (int i = collectNeeded(stretch, place) - 1; i >= 0; i--) {
          if (marks[needed.getInt(i)] != FIRST) {
            heads.add(marks[needed.getInt(i)]);
          }
        }
        marks[place] = weights.size();
        weights.add(-weightOfEvent[schedule[place]]);
        firstOut.add(heads.size());
      }
    }
    return new FlowNetwork(
        weights.size(), weights.toLongArray(), firstOut.toIntArray(), heads.toIntArray());
  }

  /** Fills {@code needed} with the places of the stretch that this one needs, and counts them. */
  private int collectNeeded(Stretch stretch, int place) {
    int event = schedule[place];
    needed.clear();
    if (events.numberOf(event) > 1 && placeOf[event - 1] >= stretch.from) {
      needed.add(placeOf[event - 1]);
    }
    for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
      if (placeOf[needs.target(edge)] >= stretch.from) {
        needed.add(placeOf[needs.target(edge)]);
      }
    }
    return needed.size();
  }
}
