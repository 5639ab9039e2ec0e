package io.cutcheck.detect.interval;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import java.util.Optional;

/**
 * Stretches between two events: a local condition being true, or a message being in flight. One
 * holds at a cut that has its start and not its end. Of those that hold at some cut, this keeps the
 * one that starts first.
 */
public final class Intervals {
  /** The start of an interval that holds from the beginning, or the end of one that never ends. */
  private static final int NO_EVENT = -1;

  private final EventOrder order;
  private final int[] ranks;
  private int firstStart;
  private int firstRank = EventOrder.AFTER;
  private int size;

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
    size++;
    int rank = rankOf(start, EventOrder.BEFORE);
    if (rank < firstRank && rank < rankOf(end, EventOrder.AFTER)) {
      firstStart = start;
      firstRank = rank;
    }
  }

  /** How many intervals were added. */
  public int size() {
    return size;
  }

  private int rankOf(int event, int ifNone) {
    return event == NO_EVENT ? ifNone : ranks[event];
  }

  /** The least cut in the interval that starts first. */
  public Optional<int[]> earliestCut() {
    return firstRank == EventOrder.AFTER
        ? Optional.empty()
        : Optional.of(order.leastCutWith(firstStart));
  }
}
