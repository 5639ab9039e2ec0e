package io.cutcheck.detect.order;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Carries vector clocks along a run's messages, with a column for each of some processes. A clock
 * is kept only while a later event needs it. The ticks of a skew are one chain, so a number for
 * each event says what passes through them. Cost: the messages times the columns.
 */
public final class ClockSweep {
  /** Clocks are merged many columns at a time. */
  private static final int COLUMNS_PER_STEP = 8;

  /** The column with the rank of the last tick. The others have the last event of their process. */
  private static final int TICK = 0;

  private final EventOrder order;
  private final Events events;
  private final Edges needs;
  private final int firstTick;

  /** By event, the rank of the first tick after it; null without ticks. */
  private final int[] deadlines;

  private final int[] columnOfProcess;
  private int width = TICK + 1;
  private int[] clock;

  /** Negative events are ignored. The others are those that it can be asked about. */
  public ClockSweep(EventOrder order, IntStream asked) {
    this.order = order;
    this.events = order.events();
    this.needs = order.needs();
    this.firstTick = events.first(order.trace().processNames().size());
    this.deadlines = firstTick == events.count() ? null : firstAfter(order, it -> it >= firstTick);
    this.columnOfProcess = new int[events.processCount()];
    asked.forEach(
        event -> {
          if (event >= 0 && event < firstTick && columnOf(event) == TICK) {
            columnOfProcess[events.processOf(event)] = width++;
          }
        });
    this.clock = new int[width];
    Arrays.fill(clock, -1);
  }

  /** By event, the least rank of a marked one that it is before; or the number of events. */
  public static int[] firstAfter(EventOrder order, IntPredicate isMarked) {
    Events events = order.events();
    Edges needs = order.needs();
    int[] firsts = new int[events.count()];
    Arrays.fill(firsts, firsts.length);
    for (int rank = firsts.length - 1; rank >= 0; rank--) {
      int event = order.eventAt(rank);
      int first = isMarked.test(event) ? rank : firsts[event];
      if (events.numberOf(event) > 1) {
        firsts[event - 1] = Math.min(firsts[event - 1], first);
      }
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        firsts[needs.target(edge)] = Math.min(firsts[needs.target(edge)], first);
      }
    }
    return firsts;
  }

  public int columnOf(int event) {
    return columnOfProcess[events.processOf(event)];
  }

  /** Whether an event, which has this column, is the present one or before it. At first none is. */
  public boolean has(int column, int event) {
    return clock[column] >= event || deadlines != null && deadlines[event] <= clock[TICK];
  }

  /** The same, for any event that it can be asked about, or a tick. */
  public boolean has(int event) {
    return event < firstTick ? has(columnOf(event), event) : order.ranks()[event] <= clock[TICK];
  }

  /**
   * Whether it has the past of an event. It must have been told of that one, and of what it needs.
   */
  public boolean hasAllBefore(int event) {
    for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
      if (!has(needs.target(edge))) {
        return false;
      }
    }
    return events.numberOf(event) == 1 || has(event - 1);
  }

  /** Makes each event but the ticks the present one, after all in its past. */
  public void run(Meter meter, IntConsumer visitor) {
    runWhile(
        meter,
        event -> {
          visitor.accept(event);
          return true;
        });
  }

  /** The same, until the visitor says to stop. */
  public void runWhile(Meter meter, IntPredicate visitor) {
    int[] users = new int[events.count()];
    for (int edge = 0; edge < needs.first(firstTick); edge++) {
      users[needs.target(edge)]++;
    }
    int[] ranks = order.ranks();
    requireRoom(events.processCount());
    int[][] current = new int[events.processCount()][];
    Arrays.setAll(current, _ -> clock.clone());
    int[] lastReceipts = new int[current.length];
    // Once an event is done, users has the place of its clock in these.
    List<int[]> saved = new ArrayList<>();
    IntArrayList usersLeft = new IntArrayList();
    IntArrayList spare = new IntArrayList();
    for (int rank = 0; rank < events.count(); rank++) {
      int event = order.eventAt(rank);
      if (event >= firstTick) {
        continue;
      }
      int process = events.processOf(event);
      int own = columnOfProcess[process];
      clock = current[process];
      int tick = clock[TICK];
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        int needed = needs.target(edge);
        if (needed >= firstTick) {
          tick = Math.max(tick, ranks[needed]);
          continue;
        }
        int place = users[needed];
        int[] sent = saved.get(place);
        if (own != TICK && sent[own] >= lastReceipts[process]) {
          // As with most replies, the sender knows all that this process has heard.
          System.arraycopy(sent, 0, clock, 0, width);
        } else {
          merge(clock, sent);
        }
        lastReceipts[process] = event;
        if (--usersLeft.elements()[place] == 0) {
          spare.push(place);
        }
      }
      meter.charge(
          2 + (long) (needs.first(event + 1) - needs.first(event)) * width / COLUMNS_PER_STEP);
      clock[TICK] = Math.max(clock[TICK], tick);
      if (own != TICK) {
        clock[own] = event;
      }
      if (!visitor.test(event)) {
        return;
      }
      if (users[event] > 0) {
        if (spare.isEmpty()) {
          requireRoom(current.length + saved.size() + 1L);
          spare.push(saved.size());
          saved.add(new int[width]);
          usersLeft.add(0);
        }
        usersLeft.set(spare.topInt(), users[event]);
        users[event] = spare.popInt();
        System.arraycopy(clock, 0, saved.get(users[event]), 0, width);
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
