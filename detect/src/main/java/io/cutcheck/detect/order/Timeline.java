package io.cutcheck.detect.order;

import io.cutcheck.trace.ClockTicks;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.TickedOrder;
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

  private record Indexes(TickIndex since, TickIndex until) {}

  private final EventOrder order;
  private final int[] hub;
  private final int lastTick;
  private final int[] since;

  private final int[] until;

  private final int[] begunBy;
  private final int[] doneBefore;
  private Indexes indexes;

  Timeline(EventOrder order) {
    this.order = order;
    hub = HubChain.of(order);
    lastTick = hub.length;
    if (order.isTotal()) {
      until = order.ranks();
      since = new int[until.length];
      Arrays.setAll(since, event -> until[event] + 1);
    } else if (order.isWholeRun() && HubChain.isOfTicks(hub, order)) {
      since = new int[order.events().count()];
      until = new int[since.length];
      labelByClocks(order.trace().ticked().orElseThrow());
    } else {
      RankedEdges edges = order.rankedEdges();
      int[] labels = edges.newLabels();
      since = sweepForward(edges, labels);
      Arrays.fill(labels, 0);
      until = sweepBackward(edges, labels);
    }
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
    return cutUpTo(until, tick - 1, order.least(), order.greatest());
  }

  /** A cut that lies above all of this tick and of earlier ones. */
  public int[] greatestUpTo(int tick) {
    return cutUpTo(since, tick, order.least(), order.greatest());
  }

  /** From {@link #leastFrom} to {@link #greatestUpTo}, given the box of these ticks and more. */
  public CutBox boxOf(int firstTick, int finalTick, CutBox around) {
    return new CutBox(
        order.events(),
        cutUpTo(until, firstTick - 1, around.low().clone(), around.high().clone()),
        cutUpTo(since, finalTick, around.low().clone(), around.high().clone()));
  }

  /** About how many events lie between {@link #leastFrom} and {@link #greatestUpTo}. */
  public int eventsOpenDuring(int firstTick, int finalTick) {
    return Math.max(0, begunBy[finalTick] - doneBefore[firstTick]);
  }

  int eventsBegunBetween(int earlierTick, int laterTick) {
    return begunBy[laterTick] - begunBy[earlierTick];
  }

  /**
   * Narrows each range of a process's states to those that the cuts of its ticks can have. None
   * ends up empty. It needs two more arrays of that size.
   */
  public void narrow(
      int[] process,
      int[] from,
      int[] to,
      int[] firstTick,
      int[] finalTick,
      int size,
      int[][] scratch) {
    Indexes known = indexes();
    Events events = order.events();
    int[] rows = scratch[0];
    int[] found = scratch[1];
    int count = 0;
    for (int row = 0; row < size; row++) {
      rows[count] = row;
      count +=
          from[row] < to[row] && until[events.first(process[row]) + from[row]] < firstTick[row]
              ? 1
              : 0;
    }
    known.until.findFirst(rows, count, process, firstTick, 0, found);
    for (int i = 0; i < count; i++) {
      from[rows[i]] = Math.min(found[i] - events.first(process[rows[i]]), to[rows[i]]);
    }
    count = 0;
    for (int row = 0; row < size; row++) {
      rows[count] = row;
      count +=
          from[row] < to[row] && since[events.first(process[row]) + to[row] - 1] > finalTick[row]
              ? 1
              : 0;
    }
    known.since.findFirst(rows, count, process, finalTick, 1, found);
    for (int i = 0; i < count; i++) {
      to[rows[i]] = Math.max(found[i] - events.first(process[rows[i]]), from[rows[i]]);
    }
  }

  private synchronized Indexes indexes() {
    if (indexes == null) {
      indexes =
          new Indexes(new TickIndex(order, since, lastTick), new TickIndex(order, until, lastTick));
    }
    return indexes;
  }

  /**
   * The cut of the open events whose label is at most the tick. The binary searches of all
   * processes go in step, so that their misses of the cache overlap. It lies between the two given
   * cuts, whose arrays are used up.
   */
  private int[] cutUpTo(int[] labels, int tick, int[] cut, int[] lengths) {
    Events events = order.events();
    int[] open = new int[cut.length];
    int count = 0;
    for (int process = 0; process < cut.length; process++) {
      lengths[process] -= cut[process];
      open[count] = process;
      count += lengths[process] > 0 ? 1 : 0;
    }
    for (int kept = 0; count > 0; count = kept, kept = 0) {
      for (int at = 0; at < count; at++) {
        int process = open[at];
        int half = lengths[process] >> 1;
        int isAbove = tick - labels[events.first(process) + cut[process] + half] >> 31;
        cut[process] += lengths[process] - half & ~isAbove;
        lengths[process] = half;
        open[kept] = process;
        kept += -half >>> 31;
      }
    }
    return cut;
  }

  /** A path through a tick reaches no earlier one, so the run's own messages are enough. */
  private void labelByClocks(TickedOrder ticked) {
    ClockTicks ticks = ticked.ticks();
    EventOrder plain = order.withoutTicks();
    RankedEdges edges = plain.rankedEdges();
    int[] labels = edges.newLabels();
    int[] ranks = plain.ranks();
    plain.forEachOpenStretch(
        (from, to) -> {
          for (int event = from; event < to; event++) {
            since[event] = ticks.lastInPast(event);
            labels[ranks[event] + 1] = Math.max(0, lastTick + 1 - ticks.firstAfter(event));
          }
        });
    edges.spreadBackward(labels);
    plain.forEachOpenStretch(
        (from, to) -> {
          for (int event = from; event < to; event++) {
            until[event] = lastTick - labels[ranks[event] + 1];
          }
        });
    for (int done = 0; done < hub.length; done++) {
      since[hub[done]] = done + 1;
      until[hub[done]] = done;
    }
  }

  private int[] sweepForward(RankedEdges edges, int[] labels) {
    for (int done = 0; done < hub.length; done++) {
      edges.raise(labels, hub[done], done + 1);
    }
    edges.spreadForward(labels);
    return edges.byEvent(labels);
  }

  /** During the sweep the ticks count back from the last, so that 0 says nothing. */
  private int[] sweepBackward(RankedEdges edges, int[] labels) {
    for (int done = 0; done < hub.length; done++) {
      edges.raise(labels, hub[done], lastTick - done);
    }
    edges.spreadBackward(labels);
    for (int place = 0; place < labels.length; place++) {
      labels[place] = lastTick - labels[place];
    }
    return edges.byEvent(labels);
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
