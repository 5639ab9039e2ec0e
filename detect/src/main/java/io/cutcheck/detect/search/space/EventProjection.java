package io.cutcheck.detect.search.space;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.SafePoint;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The order that holds among some events when all others are left out. Its cuts are exactly the
 * order's cuts restricted to those events, and so are its schedules. A move needs a move of another
 * lane wherever its vector clock has risen since the move before; the clocks are streamed, a few
 * lanes at a time.
 */
public final class EventProjection {
  private static final int LANES_PER_PASS = 8;
  private static final long MAX_CLOCK_ENTRIES = 1L << 30;

  private final EventOrder order;
  private final int[] events;
  private final int[] first;
  private final IntArrayList sources = new IntArrayList();
  private final IntArrayList targets = new IntArrayList();

  private EventProjection(EventOrder order, int[] events) {
    this.order = order;
    this.events = events;
    IntArrayList starts = new IntArrayList();
    for (int move = 0; move < events.length; move++) {
      if (move == 0 || processOf(move) != processOf(move - 1)) {
        starts.add(move);
      }
    }
    starts.add(events.length);
    this.first = starts.toIntArray();
  }

  /**
   * Projects on the given open events, which ascend. Where that would cost too much or save
   * nothing, all events are kept.
   */
  public static SearchSpace of(EventOrder order, int[] events, SafePoint safePoint) {
    EventProjection projection = new EventProjection(order, events);
    long lanes = projection.first.length - 1;
    boolean worthwhile =
        events.length < order.openCount()
            && lanes * order.openCount() <= MAX_CLOCK_ENTRIES
            && lanes * events.length <= EngineLimits.PROJECTION_EDGES;
    return worthwhile ? projection.build(safePoint) : SearchSpace.of(order);
  }

  /** As {@link #of}, whatever it costs. */
  public static SearchSpace onto(EventOrder order, int[] events, SafePoint safePoint) {
    return new EventProjection(order, events).build(safePoint);
  }

  private int processOf(int move) {
    return order.events().processOf(events[move]);
  }

  private SearchSpace build(SafePoint safePoint) {
    int lanes = first.length - 1;
    int width = Math.min(lanes, LANES_PER_PASS);
    int[] clocks = new int[order.events().count() * width];
    for (int from = 0; from < lanes; from += width) {
      safePoint.reach();
      int to = Math.min(lanes, from + width);
      Arrays.fill(clocks, 0);
      for (int lane = from; lane < to; lane++) {
        for (int move = first[lane]; move < first[lane + 1]; move++) {
          clocks[events[move] * width + lane - from] = move + 1;
        }
      }
      stream(clocks, width);
      for (int lane = 0; lane < lanes; lane++) {
        collectEdges(clocks, width, lane, from, to);
      }
    }
    return SearchSpace.projected(
        order,
        first,
        events,
        Edges.between(events.length, sources.elements(), targets.elements(), sources.size()));
  }

  /** Gives each open event the greatest entries of all that it needs. Other events have zeros. */
  private void stream(int[] clocks, int width) {
    Edges needs = order.needs();
    for (int rank = 0, start = 0; rank < order.openCount(); rank++) {
      int event = order.eventAt(rank);
      int leader = order.eventAt(start);
      if (rank > start) {
        merge(clocks, width, leader, event);
      }
      if (order.events().numberOf(event) > 1) {
        merge(clocks, width, leader, event - 1);
      }
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        merge(clocks, width, leader, needs.target(edge));
      }
      if (order.endsGroup(rank)) {
        while (++start <= rank) {
          merge(clocks, width, order.eventAt(start), leader);
        }
      }
    }
  }

  private static void merge(int[] clocks, int width, int into, int from) {
    for (int column = 0; column < width; column++) {
      int entry = into * width + column;
      clocks[entry] = Math.max(clocks[entry], clocks[from * width + column]);
    }
  }

  private void collectEdges(int[] clocks, int width, int lane, int from, int to) {
    int[] known = new int[width];
    for (int move = first[lane]; move < first[lane + 1]; move++) {
      for (int other = from; other < to; other++) {
        int position = clocks[events[move] * width + other - from];
        if (position > known[other - from] && position != move + 1) {
          sources.add(move);
          targets.add(position - 1);
          known[other - from] = position;
        }
      }
    }
  }
}
