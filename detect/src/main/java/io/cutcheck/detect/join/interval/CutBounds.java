package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.join.column.RunIndexes;
import io.cutcheck.detect.order.ClusterClocks;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.GroupClocks;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import java.util.Arrays;

/**
 * What the windows of a case imply for the state of any process. All cuts lie between a least and a
 * greatest one. Within those, a window bounds its own process; those of its cluster, by their
 * clocks; the senders of what its first event receives; and all others, by the ticks of the {@link
 * Timeline}. That is a part of the real order, so the bounds hold every consistent cut of the case,
 * and may hold more.
 */
public final class CutBounds {
  /** The timeline costs two passes over the run, which a few cases do not repay. */
  private static final int EVENTS_PER_REQUEST = 128;

  private static final int STEPS_PER_NARROWING = 4;
  private static final int STEPS_PER_MISS = 256;

  /** Often the last receipts say enough, and the timeline is only asked while they don't. */
  private static final int ROWS_WITH_TICKS_PER_MISS = 512;

  private final EventOrder order;
  private final Events events;
  private final ClusterClocks allClusters;
  private final Meter meter;
  private final int[] least;
  private final int[] greatest;
  private final boolean singleCut;

  private final ReceiptTrail trail;
  private long requestsForTicks;
  private long rowsWithTicks;
  private long misses;
  private final int[][] scratch = new int[2][Batch.CAPACITY];

  /** By row, after {@link #findTicks}: every cut of the case has a tick in this range. */
  public final int[] firstTick = new int[Batch.CAPACITY];

  public final int[] lastTick = new int[Batch.CAPACITY];

  /** Both bounds must be consistent cuts of the order. */
  public CutBounds(EventOrder order, RunIndexes indexes, int[] least, int[] greatest, Meter meter) {
    this.order = order;
    this.events = order.events();
    this.allClusters = indexes.clusters();
    this.trail = new ReceiptTrail(order, indexes);
    this.meter = meter;
    this.least = least;
    this.greatest = greatest;
    this.singleCut = Arrays.equals(least, greatest);
  }

  /** The process's least state in any case. */
  public int least(int process) {
    return least[process];
  }

  public int greatest(int process) {
    return greatest[process];
  }

  /** Whether some cut has the event. */
  public boolean mayHave(int event) {
    return events.isIn(event, greatest);
  }

  public boolean hasEmptyCut() {
    return Arrays.equals(least, order.least());
  }

  public boolean hasFullCut() {
    return Arrays.equals(greatest, order.greatest());
  }

  public boolean isSingleCut() {
    return singleCut;
  }

  /** Gives each row's process all the states that it has in any case. */
  private void allStates(int[] process, int[] from, int[] to, int size) {
    Batch.gather(least, process, size, from);
    Batch.gather(greatest, process, size, to);
  }

  /** Adds a window that excludes nothing yet, on the processes that are in its first slot. */
  public void openWindow(Batch batch, int window) {
    allStates(
        batch.column(window), batch.column(window + 1), batch.column(window + 2), batch.size());
    batch.addWindow(window);
  }

  /** Finds the states that each row's process may be in. If a case has no cut, any will do. */
  public void statesAtCut(Batch batch, int[] process, int[] from, int[] to) {
    int size = batch.size();
    allStates(process, from, to, size);
    if (!singleCut) {
      boolean byClocks = true;
      for (int window : batch.windows()) {
        byClocks &= narrowByWindow(batch, window, process, from, to, true);
      }
      // Within a cluster the ticks add little, unless they follow the wall clocks.
      if (rowsWithTicks > 0
          && (!byClocks || order.trace().ticked().isPresent())
          && findTicks(batch)) {
        rowsWithTicks -= size;
        narrowByTicks(process, from, to, size);
      }
      for (int row = 0; row < size; row++) {
        to[row] = Math.max(from[row], to[row]);
      }
    }
  }

  /**
   * Narrows ranges by a window on the same process, or by the order. They may end up empty. True if
   * all were on the window's own process or in its cluster.
   */
  public boolean narrowByWindow(
      Batch batch, int window, int[] process, int[] from, int[] to, boolean byOrder) {

    int size = batch.size();
    meter.charge(size);
    boolean byClocks = true;
    int[] other = batch.column(window);
    int[] otherFrom = batch.column(window + 1);
    int[] otherTo = batch.column(window + 2);
    ClusterClocks clusters = clusters();
    GroupClocks group = null;
    int owner = -1;
    for (int row = 0; row < size; row++) {
      if (other[row] == process[row]) {
        from[row] = Math.max(from[row], otherFrom[row]);
        to[row] = Math.min(to[row], otherTo[row]);
      } else if (byOrder && clusters.areClustered(other[row], process[row])) {
        if (other[row] != owner) {
          owner = other[row];
          group = clusters.clocksOf(owner);
        }
        int member = clusters.positionOf(other[row]);
        int place = clusters.positionOf(process[row]);
        from[row] = Math.max(from[row], group.least(member, otherFrom[row], place));
        to[row] = Math.min(to[row], group.greatest(member, otherTo[row], place));
      } else if (byOrder) {
        byClocks = false;
      }
    }
    if (!byClocks && differs(other, otherFrom, least, size)) {
      meter.charge((long) size * trail.raise(other, otherFrom, process, from, size));
    }
    return byClocks;
  }

  public ClusterClocks clusters() {
    return allClusters.worth(STEPS_PER_MISS * misses);
  }

  /** Notes a case for which these bounds were too wide. After many they are made sharper. */
  public void countMiss() {
    if (rowsWithTicks > 0) {
      trail.countMiss();
    }
    misses++;
    rowsWithTicks += ROWS_WITH_TICKS_PER_MISS;
  }

  /** Counts these rows as having asked for the timeline, and says whether enough have. */
  public boolean repaysTicks(int rows) {
    requestsForTicks += rows;
    return requestsForTicks > events.count() / EVENTS_PER_REQUEST;
  }

  /** Fills {@link #firstTick} and {@link #lastTick}. False if no window says anything. */
  public boolean findTicks(Batch batch) {
    Arrays.fill(firstTick, 0, batch.size(), 0);
    Arrays.fill(lastTick, 0, batch.size(), Integer.MAX_VALUE);
    boolean found = false;
    for (int window : batch.windows()) {
      int[] process = batch.column(window);
      int[] from = batch.column(window + 1);
      int[] to = batch.column(window + 2);
      if (differs(process, from, least, batch.size()) || lacksAnEvent(batch, window)) {
        found = true;
        addTicks(order.timeline(), process, from, to, batch.size());
      }
      meter.charge(batch.size());
    }
    return found;
  }

  /** Whether, in some row, the window ends before the greatest cut. */
  public boolean lacksAnEvent(Batch batch, int window) {
    return differs(batch.column(window), batch.column(window + 2), greatest, batch.size());
  }

  private static boolean differs(int[] process, int[] states, int[] cut, int size) {
    int row = 0;
    while (row < size && states[row] == cut[process[row]]) {
      row++;
    }
    return row < size;
  }

  private void addTicks(Timeline timeline, int[] process, int[] from, int[] to, int size) {
    for (int row = 0; row < size; row++) {
      int first = events.first(process[row]);
      if (from[row] > least[process[row]]) {
        firstTick[row] = Math.max(firstTick[row], timeline.since(first + from[row] - 1));
      }
      if (to[row] < greatest[process[row]]) {
        lastTick[row] = Math.min(lastTick[row], timeline.until(first + to[row]));
      }
    }
  }

  /** Narrows ranges to the states that the ticks last found allow. None ends up empty. */
  public void narrowByTicks(int[] process, int[] from, int[] to, int size) {
    order.timeline().narrow(process, from, to, firstTick, lastTick, size, scratch);
    meter.charge((long) STEPS_PER_NARROWING * size);
  }
}
