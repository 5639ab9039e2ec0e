package io.cutcheck.detect.search.space;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.MovingCut;
import io.cutcheck.query.meter.SafePoint;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The order that holds among some events when all others are left out. Its cuts are exactly the
 * order's cuts restricted to those events, and so are its schedules. A move needs the last move of
 * each lane that is in its past, unless the move before it did. That takes one pass for each lane.
 */
public final class EventProjection {

  private static final long MOST_EVENTS_PASSED = 1L << 30;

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
            && lanes * order.openCount() <= MOST_EVENTS_PASSED
            && lanes * events.length <= EngineLimits.PROJECTION_EDGES;
    return worthwhile ? projection.build(safePoint) : SearchSpace.of(order);
  }

  private int processOf(int move) {
    return order.events().processOf(events[move]);
  }

  private SearchSpace build(SafePoint safePoint) {
    for (int lane = 0; lane < first.length - 1; lane++) {
      safePoint.reach();
      collectEdges(lane);
    }
    return SearchSpace.projected(
        order,
        first,
        events,
        Edges.between(events.length, sources.elements(), targets.elements(), sources.size()));
  }

  private void collectEdges(int lane) {
    MovingCut past = order.rising();
    int[] positions = Arrays.copyOf(first, first.length - 1);
    for (int move = first[lane]; move < first[lane + 1]; move++) {
      past.pass(events[move]);
      past.settle();
      for (int other = 0; other < positions.length; other++) {
        int before = positions[other];
        while (positions[other] < first[other + 1] && isIn(positions[other], past)) {
          positions[other]++;
        }
        if (positions[other] > before && positions[other] != move + 1) {
          sources.add(move);
          targets.add(positions[other] - 1);
        }
      }
    }
  }

  private boolean isIn(int move, MovingCut cut) {
    return order.events().numberOf(events[move]) <= cut.state(processOf(move));
  }
}
