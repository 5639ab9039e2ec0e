package io.cutcheck.detect.graph;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.stream.IntStream;

/**
 * Carries vector clocks along a run's order, with a column for each of some processes. A clock is
 * kept only while a later event needs it. Cost: the messages times the columns.
 */
final class ClockSweep {
  /** Clocks are merged many columns at a time. */
  private static final int COLUMNS_PER_STEP = 8;

  private final EventOrder order;
  private final Events events;
  private final int[] columnOfProcess;
  private int width;

  /** Is shown each event, after all in its past. */
  interface Visitor {
    /**
     * @param clock by column, the last event of that process that is this one or in its past; or -1
     */
    void visit(int event, int[] clock);
  }

  /** It has a column for the process of each of these events. Negative ones are ignored. */
  ClockSweep(EventOrder order, IntStream asked) {
    this.order = order;
    this.events = order.events();
    this.columnOfProcess = new int[events.processCount()];
    Arrays.fill(columnOfProcess, -1);
    asked
        .filter(event -> event >= 0)
        .map(events::processOf)
        .forEach(
            process -> {
              if (columnOfProcess[process] < 0) {
                columnOfProcess[process] = width++;
              }
            });
  }

  int columnOf(int event) {
    return columnOfProcess[events.processOf(event)];
  }

  /** The clock from before any event. */
  int[] start() {
    int[] clock = new int[width];
    Arrays.fill(clock, -1);
    return clock;
  }

  void run(Meter meter, Visitor visitor) {
    Edges needs = order.needs();
    int[] users = new int[events.count()];
    for (int edge = 0; edge < needs.count(); edge++) {
      users[needs.target(edge)]++;
    }
    long clocks = events.processCount();
    requireRoom(clocks);
    int[][] current = new int[events.processCount()][];
    Arrays.setAll(current, _ -> start());
    int[][] saved = new int[events.count()][];
    Deque<int[]> spare = new ArrayDeque<>();
    for (int rank = 0; rank < events.count(); rank++) {
      int event = order.eventAt(rank);
      int process = events.processOf(event);
      int[] clock = current[process];
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        int needed = needs.target(edge);
        merge(clock, saved[needed]);
        if (--users[needed] == 0) {
          spare.push(saved[needed]);
          saved[needed] = null;
        }
      }
      meter.charge(
          2 + (long) (needs.first(event + 1) - needs.first(event)) * width / COLUMNS_PER_STEP);
      if (columnOfProcess[process] >= 0) {
        clock[columnOfProcess[process]] = event;
      }
      visitor.visit(event, clock);
      if (users[event] > 0) {
        requireRoom(spare.isEmpty() ? ++clocks : clocks);
        saved[event] = spare.isEmpty() ? new int[width] : spare.pop();
        System.arraycopy(clock, 0, saved[event], 0, width);
      }
    }
  }

  private void requireRoom(long clocks) {
    if (clocks * width > EngineLimits.SWEEP_WORDS) {
      throw new TooManyRows(
          "the clocks of its processes and messages in flight would be too large");
    }
  }

  private static void merge(int[] clock, int[] other) {
    for (int column = 0; column < clock.length; column++) {
      clock[column] = Math.max(clock[column], other[column]);
    }
  }
}
