package io.cutcheck.detect.interval;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.RadixSort;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Optional;

/**
 * Stretches between two events: a local condition being true, or a message being in flight. One
 * holds at a cut that has its start and not its end. Those that hold at no cut are left out.
 */
public final class Intervals {
  /** The start of an interval that holds from the beginning, or the end of one that never ends. */
  public static final int NO_EVENT = -1;

  final EventOrder order;
  private final int[] ranks;
  private final IntArrayList starts = new IntArrayList();
  private final IntArrayList ends = new IntArrayList();

  public Intervals(EventOrder order) {
    this.order = order;
    this.ranks = order.ranks();
  }

  /** Whether the formula is true exactly where one of some intervals holds. */
  public static boolean canHold(Formula formula) {
    return formula instanceof Formula.Local || InFlightSum.someIn(formula) != null;
  }

  /** Whether each disjunct of the formula {@link #canHold}. */
  public static boolean isUnion(Formula formula) {
    return FormulaFactory.disjuncts(formula).stream().allMatch(Intervals::canHold);
  }

  /** Adds the intervals of a formula for which {@link #canHold} is true. */
  public void add(Formula formula) {
    if (formula instanceof Formula.Local(StepFunction holds)) {
      for (int step = holds.value(0) == 0 ? 1 : 0; step < holds.size(); step += 2) {
        addStates(holds.process(), holds.start(step), holds.end(step));
      }
    } else {
      InFlightSum flight = InFlightSum.someIn(formula);
      for (int entry = 0; entry < flight.size(); entry++) {
        addMessage(flight.message(entry));
      }
    }
  }

  /** Adds the states from one up to another. */
  private void addStates(int process, int from, int to) {
    Events events = order.events();
    add(
        from == 0 ? NO_EVENT : events.event(process, from),
        to == Integer.MAX_VALUE ? NO_EVENT : events.event(process, to));
  }

  private void addMessage(int message) {
    Messages messages = order.trace().messages();
    int receive = messages.receiveEvent(message);
    add(messages.sendEvent(message), receive == Messages.LOST ? NO_EVENT : receive);
  }

  private void add(int start, int end) {
    if (rankOf(start, EventOrder.BEFORE) < rankOf(end, EventOrder.AFTER)) {
      starts.add(start);
      ends.add(end);
    }
  }

  public int size() {
    return starts.size();
  }

  public int start(int interval) {
    return starts.getInt(interval);
  }

  public int end(int interval) {
    return ends.getInt(interval);
  }

  int startRank(int interval) {
    return rankOf(start(interval), EventOrder.BEFORE);
  }

  int endRank(int interval) {
    return rankOf(end(interval), EventOrder.AFTER);
  }

  private int rankOf(int event, int ifNone) {
    return event == NO_EVENT ? ifNone : ranks[event];
  }

  /** The least cut in the interval that starts first. */
  public Optional<int[]> earliestCut() {
    int first = 0;
    for (int interval = 1; interval < size(); interval++) {
      first = startRank(interval) < startRank(first) ? interval : first;
    }
    return size() == 0 ? Optional.empty() : Optional.of(order.leastCutWith(start(first)));
  }

  /** The least cut in two intervals that can hold at once. */
  int[] leastCutIn(int interval, int other) {
    return order.leastCutWith(start(interval), start(other));
  }

  /** The events that start intervals, in order. */
  public int[] startsInOrder() {
    return Arrays.stream(byStart()).map(this::start).filter(event -> event != NO_EVENT).toArray();
  }

  /** The intervals in the order of their starts. */
  int[] byStart() {
    long[] keys = new long[size()];
    for (int interval = 0; interval < keys.length; interval++) {
      keys[interval] = (long) (startRank(interval) - EventOrder.BEFORE) << Integer.SIZE | interval;
    }
    return RadixSort.lowHalvesByHigh(keys, order.openCount());
  }
}
