package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.order.ClusterClocks;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;

/**
 * The rows of a large bucket in order of time, under a binary tree of zones. Beside its summary in
 * a {@link ZoneFilter}, each zone knows the time in which any of its rows is in its domain: in
 * ticks of the run's timeline, and in states of the process that the rows have most to do with. A
 * probe skips the zones that these rule out, so that an inequality, a {@code before} or mere
 * distance in time keeps a hot key from costing all pairs of its rows.
 *
 * <p>The root is node 1, and node n has the children 2n and 2n + 1.
 */
final class ZoneMap {
  static final int ROOT = 1;

  /** After the last node. */
  static final int END = 0;

  private static final int LEAF_ROWS = 4;
  private static final int STEPS_PER_ROW = 24;
  private static final int NO_EVENT = -1;

  private final JoinContext context;
  private final Events events;
  private final int start;
  private final int end;
  private final int leaves;
  private final int firstZone;
  private final int busiestProcess;

  /** Four for each node: the first tick and the last, then the first state and the last. */
  private final int[] times;

  /** Sorts the bucket's rows in the index. */
  ZoneMap(Table table, HashIndex index, int bucket, ZoneFilter filter) {
    this.context = table.scope.context;
    this.events = context.order.events();
    this.start = index.start(bucket);
    this.end = index.start(bucket + 1);
    this.leaves = Integer.highestOneBit(2 * Math.ceilDiv(end - start, LEAF_ROWS) - 1);
    this.firstZone = filter.addZones(2 * leaves);
    this.times = new int[8 * leaves];
    context.meter.charge((long) STEPS_PER_ROW * (end - start));
    Arrays.setAll(times, i -> i % 2 == 0 ? Integer.MAX_VALUE : -1);
    sortByTime(table, index.rows);
    this.busiestProcess = busiestProcess(table, index.rows);
    int[] zoneOfRow = new int[Batch.CAPACITY];
    for (int first = start; first < end; first += Batch.CAPACITY) {
      int last = Math.min(end, first + Batch.CAPACITY);
      for (int place = first; place < last; place++) {
        int leaf = leaves + (place - start) / LEAF_ROWS;
        zoneOfRow[place - first] = zoneOf(leaf);
        addTimes(
            leaf, table.openingEvent(index.rows[place]), table.closingEvent(index.rows[place]));
      }
      filter.summarise(table.rows(index.rows, first, last), zoneOfRow);
    }
    for (int node = 2 * leaves - 1; node > ROOT; node--) {
      filter.merge(zoneOf(node), zoneOf(node / 2));
      include(4 * (node / 2), times[4 * node], times[4 * node + 1]);
      include(4 * (node / 2) + 2, times[4 * node + 2], times[4 * node + 3]);
    }
  }

  int busiestProcess() {
    return busiestProcess;
  }

  int leaves() {
    return leaves;
  }

  int zoneOf(int node) {
    return firstZone + node;
  }

  boolean isLeaf(int node) {
    return node >= leaves;
  }

  /** A leaf's first place in the index. The next leaf's gives the end. */
  int firstPlace(int leaf) {
    return Math.min(end, start + (leaf - leaves) * LEAF_ROWS);
  }

  /** The next node that is not below this one. */
  static int skip(int node) {
    int above = node >>> Integer.numberOfTrailingZeros(~node);
    return above == 0 ? END : above + 1;
  }

  /** From this node on, the first with a row at these ticks and states of the busiest process. */
  int firstDuring(int from, int firstTick, int lastTick, int firstState, int lastState) {
    int node = from;
    while (node != END
        && (times[4 * node] > lastTick
            || times[4 * node + 1] < firstTick
            || times[4 * node + 2] > lastState
            || times[4 * node + 3] < firstState)) {
      node = skip(node);
    }
    return node;
  }

  private void addTimes(int leaf, int opening, int closing) {
    if (context.bounds.isSingleCut()) {
      include(4 * leaf, 0, Integer.MAX_VALUE);
      include(4 * leaf + 2, 0, Integer.MAX_VALUE);
      return;
    }
    Timeline timeline = context.order.timeline();
    ClusterClocks clusters = context.clusters;
    include(
        4 * leaf,
        opening == NO_EVENT ? 0 : timeline.since(opening),
        closing == NO_EVENT ? Integer.MAX_VALUE : timeline.until(closing));
    include(
        4 * leaf + 2,
        opening == NO_EVENT
            ? 0
            : clusters.leastBeside(
                events.processOf(opening), events.numberOf(opening), busiestProcess),
        closing == NO_EVENT
            ? Integer.MAX_VALUE
            : clusters.greatestBeside(
                events.processOf(closing), events.numberOf(closing) - 1, busiestProcess));
  }

  private void include(int place, int first, int last) {
    times[place] = Math.min(times[place], first);
    times[place + 1] = Math.max(times[place + 1], last);
  }

  private int busiestProcess(Table table, int[] rows) {
    Int2IntOpenHashMap counts = new Int2IntOpenHashMap();
    int busiest = 0;
    for (int place = start; place < end; place++) {
      for (int event :
          new int[] {table.openingEvent(rows[place]), table.closingEvent(rows[place])}) {
        if (event != NO_EVENT && counts.addTo(events.processOf(event), 1) >= counts.get(busiest)) {
          busiest = events.processOf(event);
        }
      }
    }
    return busiest;
  }

  private void sortByTime(Table table, int[] rows) {
    long[] keyed = new long[end - start];
    for (int place = start; place < end; place++) {
      int opening = table.openingEvent(rows[place]);
      long time = opening == NO_EVENT ? 0 : context.ranks[opening] + 1L;
      keyed[place - start] = time << Integer.SIZE | rows[place];
    }
    Arrays.sort(keyed);
    for (int place = start; place < end; place++) {
      rows[place] = (int) keyed[place - start];
    }
  }
}
