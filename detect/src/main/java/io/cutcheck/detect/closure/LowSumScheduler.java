package io.cutcheck.detect.closure;

import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.MovingCut;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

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
  private static final long[] LOWEST = {-1};
  private static final int NONE = -1;

  /** Places in the schedule, the cuts at both ends, and what the first of those weighs. */
  private record Stretch(int from, int to, int[] least, int[] greatest, long before) {}

  private final EventOrder order;
  private final Events events;
  private final MixMaximiser maximiser;
  private final long unit;
  private final long[] changeOf;
  private final int[] schedule;

  /** By event of one stretch: the length of its longest chain there. Otherwise 0. */
  private final int[] lengthOf;

  private LowSumScheduler(EventOrder order, LinearConstraint constraint, Meter meter) {
    WeightedSum sum = new WeightedSum(constraint, order.events());
    this.order = order;
    this.events = order.events();
    this.maximiser = new MixMaximiser(order, List.of(sum), meter);
    this.unit = sum.unit();
    this.changeOf = constraint.weights(events);
    this.schedule = order.trace().order().clone();
    this.lengthOf = new int[schedule.length];
  }

  /** The events of a whole run, in an order in which the sum never reaches its bound. */
  public static Optional<int[]> below(EventOrder order, LinearConstraint sum, Meter meter) {
    LowSumScheduler scheduler = new LowSumScheduler(order, sum, meter);
    long bound = sum.bound() - sum.sumAt(order.least());
    return bound > 0 && scheduler.lower(bound, meter)
        ? Optional.of(scheduler.schedule)
        : Optional.empty();
  }

  private boolean lower(long bound, Meter meter) {
    Deque<Stretch> todo = new ArrayDeque<>();
    todo.push(new Stretch(0, schedule.length, order.least(), order.greatest(), 0));
    long workLeft = LEAST_WORK + WORK_PER_EVENT * schedule.length;
    while (!todo.isEmpty()) {
      Stretch stretch = todo.pop();
      if (staysBelow(stretch, bound)) {
        continue;
      }
      workLeft -= stretch.to - stretch.from;
      meter.charge(4L * (stretch.to - stretch.from));
      MixMaximiser.Optimum lowest = lowestAround(middleOfLongestChain(stretch), stretch);
      int middle = moveToFront(lowest.cut(), stretch);
      long valley = unit * lowest.sums()[0];
      if (workLeft < 0 || middle == stretch.from || middle == stretch.to || valley >= bound) {
        return false;
      }
      todo.push(new Stretch(middle, stretch.to, lowest.cut(), stretch.greatest, valley));
      todo.push(new Stretch(stretch.from, middle, stretch.least, lowest.cut(), stretch.before));
    }
    return true;
  }

  private boolean staysBelow(Stretch stretch, long bound) {
    long change = stretch.before;
    for (int place = stretch.from; place < stretch.to && change < bound; place++) {
      change += changeOf[schedule[place]];
    }
    return change < bound;
  }

  /**
   * Of the stretch's cuts that have the pivot and nothing that needs it, or of all if it is none.
   */
  private MixMaximiser.Optimum lowestAround(int pivot, Stretch stretch) {
    MovingCut past = order.frontierAt(true, stretch.least);
    MovingCut future = order.frontierAt(false, stretch.greatest);
    if (pivot != NONE) {
      past.pass(pivot);
      future.moveTo(events.processOf(pivot), events.numberOf(pivot));
      Edges neededBy = order.neededBy();
      for (int edge = neededBy.first(pivot); edge < neededBy.first(pivot + 1); edge++) {
        future.pass(neededBy.target(edge));
      }
      past.settle();
      future.settle();
    }
    return maximiser.maximise(LOWEST, past.cut(), future.cut());
  }

  /** Moves the events of the cut to the front of the stretch, and returns where they end. */
  private int moveToFront(int[] cut, Stretch stretch) {
    IntArrayList last = new IntArrayList();
    int next = stretch.from;
    for (int place = stretch.from; place < stretch.to; place++) {
      lengthOf[schedule[place]] = 0;
      if (events.isIn(schedule[place], cut)) {
        schedule[next++] = schedule[place];
      } else {
        last.add(schedule[place]);
      }
    }
    last.getElements(0, schedule, next, last.size());
    return next;
  }

  /** An event that a later one of the stretch needs, or {@link #NONE}. */
  private int middleOfLongestChain(Stretch stretch) {
    int end = schedule[stretch.from];
    for (int place = stretch.from; place < stretch.to; place++) {
      int event = schedule[place];
      int before = longestNeeded(event);
      lengthOf[event] = before == NONE ? 1 : lengthOf[before] + 1;
      end = lengthOf[event] > lengthOf[end] ? event : end;
    }
    int middle = longestNeeded(end);
    while (middle != NONE && lengthOf[middle] > (lengthOf[end] + 1) / 2) {
      middle = longestNeeded(middle);
    }
    return middle;
  }

  private int longestNeeded(int event) {
    int longest = events.numberOf(event) > 1 && lengthOf[event - 1] > 0 ? event - 1 : NONE;
    Edges needs = order.needs();
    for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
      int other = needs.target(edge);
      longest = lengthOf[other] > (longest == NONE ? 0 : lengthOf[longest]) ? other : longest;
    }
    return longest;
  }
}
