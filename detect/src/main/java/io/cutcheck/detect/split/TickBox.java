package io.cutcheck.detect.split;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The cuts of a whole run that have some events and lack others. It can be narrowed, and widened
 * again.
 *
 * <p>It is a range of the {@link Timeline}'s ticks, and for each process a range of events that may
 * be tighter. An event's past is followed only as far as the ticks leave it open, so narrowing
 * costs the events around it, however far it moves. A <em>rough</em> box follows only the nearest
 * few edges, and so may keep cuts that it should not.
 */
final class TickBox {
  private static final int ROUGH_VISITS = 6;
  private static final int ROUGH_EVENTS = 2;

  final boolean isRough;
  private final EventOrder order;
  private final Events events;
  private final Timeline timeline;
  private final Meter meter;

  /**
   * By process, the first event that a cut may lack, and the first that it must. Then the ticks.
   */
  private final int[] ends;

  private final int firstTick;
  private final int lastTick;
  private final IntArrayList trail = new IntArrayList();
  private final IntArrayList pending = new IntArrayList();

  TickBox(EventOrder whole, boolean isRough, Meter meter) {
    this.isRough = isRough;
    this.order = whole;
    this.events = whole.events();
    this.timeline = whole.timeline();
    this.meter = meter;
    firstTick = 2 * events.processCount();
    lastTick = firstTick + 1;
    ends = new int[lastTick + 1];
    Arrays.setAll(ends, at -> at < firstTick ? events.first((at + 1) / 2) : 0);
    ends[lastTick] = timeline.lastTick();
  }

  /** Whether all its cuts have this event of this process. */
  boolean has(int process, int event) {
    return event < ends[2 * process] || timeline.until(event) < ends[firstTick];
  }

  /** Whether none has. */
  boolean lacks(int process, int event) {
    return event >= ends[2 * process + 1] || timeline.since(event) > ends[lastTick];
  }

  boolean has(int event) {
    return has(events.processOf(event), event);
  }

  boolean lacks(int event) {
    return lacks(events.processOf(event), event);
  }

  /** Keeps the cuts that have the event. False, with no change, if there are none. */
  boolean include(int wanted) {
    if (lacks(wanted)) {
      return false;
    }
    set(firstTick, Math.max(ends[firstTick], timeline.since(wanted)));
    startAt(wanted);
    for (int visit = 0; goesOn(visit); visit++) {
      int event = pending.getInt(visit);
      int process = events.processOf(event);
      int from = event + 1;
      while (!has(process, from - 1) && !(isRough && event + 1 - from == ROUGH_EVENTS)) {
        from--;
      }
      if (from <= event) {
        set(2 * process, event + 1);
        follow(order.needs(), from, event + 1);
      }
    }
    return true;
  }

  /** Keeps the cuts that lack the event. False, with no change, if there are none. */
  boolean exclude(int unwanted) {
    if (has(unwanted)) {
      return false;
    }
    set(lastTick, Math.min(ends[lastTick], timeline.until(unwanted)));
    startAt(unwanted);
    for (int visit = 0; goesOn(visit); visit++) {
      int event = pending.getInt(visit);
      int process = events.processOf(event);
      int to = event;
      while (!lacks(process, to) && !(isRough && to - event == ROUGH_EVENTS)) {
        to++;
      }
      if (event < to) {
        set(2 * process + 1, event);
        follow(order.neededBy(), event, to);
      }
    }
    return true;
  }

  /**
   * An event of the timeline's chain that divides the box much as this open one does, or else that
   * one. Dividing by the chain follows no edges.
   */
  int cheapStandIn(int event) {
    int from = Math.max(ends[firstTick], timeline.since(event));
    int to = Math.min(ends[lastTick], timeline.until(event));
    int middle = (from + to + 1) / 2;
    return middle > ends[firstTick] && 2 * (to - from) < ends[lastTick] - ends[firstTick]
        ? timeline.hubEvent(middle)
        : event;
  }

  /** It grows exactly when the box shrinks. */
  int mark() {
    return trail.size();
  }

  void undo(int mark) {
    while (trail.size() > mark) {
      int place = trail.popInt();
      ends[place] = trail.popInt();
    }
  }

  int[] leastCut() {
    int[] cut = timeline.leastFrom(ends[firstTick]);
    Arrays.setAll(cut, it -> Math.max(cut[it], ends[2 * it] - events.first(it)));
    return cut;
  }

  private void startAt(int event) {
    pending.clear();
    pending.add(event);
  }

  private boolean goesOn(int visits) {
    return visits < pending.size() && !(isRough && visits == ROUGH_VISITS);
  }

  private void follow(Edges edges, int from, int to) {
    meter.charge(4 + 3L * (to - from));
    for (int edge = edges.first(from), end = edges.first(to); edge < end; edge++) {
      pending.push(edges.target(edge));
    }
  }

  private void set(int place, int value) {
    if (ends[place] != value) {
      trail.push(ends[place]);
      trail.push(place);
      ends[place] = value;
    }
  }
}
