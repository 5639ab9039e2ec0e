package io.cutcheck.detect.order;

import io.cutcheck.trace.Events;
import java.util.Arrays;

/**
 * A logical clock for the cuts of an order. The <em>tick</em> of a cut is how many events of one
 * chain, the {@link HubChain}, it holds. An open event can be done only {@link #since} the last
 * tick that it has heard of, and undone only {@link #until} the hub hears of it. So the cuts of a
 * few ticks all lie in a box that is small wherever news travels fast.
 *
 * <p>These are one column of the vector clocks and one of their mirror image. Cost: two sweeps, and
 * eight bytes for each event and twelve for each tick.
 */
public final class Timeline {
  private static final int SAMPLES = 1 << 16;

  private final EventOrder order;
  private final int[] hub;
  private final int lastTick;
  private final int[] since;

  /** While it is filled, the ticks count back from the last, so that 0 says nothing. */
  private final int[] until;

  private final int[] begunBy;
  private final int[] doneBefore;

  Timeline(EventOrder order) {
    this.order = order;
    Events events = order.events();
    since = new int[events.count()];
    until = new int[events.count()];
    hub = HubChain.of(order);
    lastTick = hub.length;
    for (int done = 0; done < hub.length; done++) {
      since[hub[done]] = done + 1;
      until[hub[done]] = lastTick - done;
    }
    sweepForward();
    sweepBackward();
    Arrays.setAll(until, event -> lastTick - until[event]);
    begunBy = new int[lastTick + 2];
    doneBefore = new int[lastTick + 2];
    countSample();
  }

  public int lastTick() {
    return lastTick;
  }

  /** The events that begin the ticks. The array is shared: only read it. */
  public int[] chain() {
    return hub;
  }

  /** The event that begins this tick, from 1. */
  public int hubEvent(int tick) {
    return hub[tick - 1];
  }

  /** No cut of an earlier tick holds this open event. */
  public int since(int event) {
    return since[event];
  }

  /** Every cut of a later tick holds this open event. */
  public int until(int event) {
    return until[event];
  }

  /** A cut that lies below all of this tick and of later ones. */
  public int[] leastFrom(int tick) {
    return cutUpTo(until, tick - 1);
  }

  /** A cut that lies above all of this tick and of earlier ones. */
  public int[] greatestUpTo(int tick) {
    return cutUpTo(since, tick);
  }

  /** About how many events lie between {@link #leastFrom} and {@link #greatestUpTo}. */
  public int eventsOpenDuring(int firstTick, int finalTick) {
    return Math.max(0, begunBy[finalTick] - doneBefore[firstTick]);
  }

  /** Of some events of one process, the first that a cut of this tick may lack, or their end. */
  public int firstUndoneAt(int tick, int firstEvent, int endEvent) {
    return firstAbove(until, tick - 1, firstEvent, endEvent);
  }

  /** Of some events of one process, the first that no cut of this tick has, or their end. */
  public int firstBeyond(int tick, int firstEvent, int endEvent) {
    return firstAbove(since, tick, firstEvent, endEvent);
  }

  /** Ticks pass fairly evenly, so it starts from an interpolation. There must be some event. */
  private static int firstAbove(int[] labels, int tick, int first, int end) {
    float share = (tick - labels[first]) / (labels[end - 1] - labels[first] + 1f);
    int guess = first + (int) (Math.clamp(share, 0, 1) * (end - first));
    return Galloping.firstAbove(labels, tick, first, end, guess);
  }

  /** The cut of the open events whose label is at most the tick. */
  private int[] cutUpTo(int[] labels, int tick) {
    int[] cut = order.least();
    int[] high = order.greatest();
    for (int process = 0; process < cut.length; process++) {
      int first = order.events().first(process);
      cut[process] =
          Galloping.firstAbove(labels, tick, first + cut[process], first + high[process], -1)
              - first;
    }
    return cut;
  }

  private void sweepForward() {
    Events events = order.events();
    Edges needs = order.needs();
    int[] latest = new int[events.processCount()];
    int groupStart = 0;
    int tick = 0;
    for (int rank = 0; rank < order.openCount(); rank++) {
      int event = order.eventAt(rank);
      int process = events.processOf(event);
      tick = Math.max(tick, Math.max(latest[process], since[event]));
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        tick = Math.max(tick, since[needs.target(edge)]);
      }
      if (order.endsGroup(rank)) {
        latest[process] = since[event] = tick;
        for (; groupStart < rank; groupStart++) {
          int member = order.eventAt(groupStart);
          latest[events.processOf(member)] = since[member] = tick;
        }
        groupStart++;
        tick = 0;
      }
    }
  }

  private void sweepBackward() {
    Events events = order.events();
    int[] latest = new int[events.processCount()];
    int groupEnd = order.openCount() - 1;
    int ticks = 0;
    for (int rank = groupEnd; rank >= 0; rank--) {
      int event = order.eventAt(rank);
      int process = events.processOf(event);
      ticks = Math.max(ticks, Math.max(latest[process], until[event]));
      if (rank == 0 || order.endsGroup(rank - 1)) {
        latest[process] = ticks;
        passBack(event, ticks);
        for (; groupEnd > rank; groupEnd--) {
          int member = order.eventAt(groupEnd);
          latest[events.processOf(member)] = ticks;
          passBack(member, ticks);
        }
        groupEnd--;
        ticks = 0;
      }
    }
  }

  private void passBack(int event, int ticks) {
    Edges needs = order.needs();
    until[event] = ticks;
    for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
      int target = needs.target(edge);
      until[target] = Math.max(until[target], ticks);
    }
  }

  private void countSample() {
    int stride = order.openCount() / SAMPLES + 1;
    for (int rank = 0; rank < order.openCount(); rank += stride) {
      begunBy[since(order.eventAt(rank))] += stride;
      doneBefore[until(order.eventAt(rank)) + 1] += stride;
    }
    for (int tick = 0; tick <= lastTick; tick++) {
      begunBy[tick + 1] += begunBy[tick];
      doneBefore[tick + 1] += doneBefore[tick];
    }
  }
}
