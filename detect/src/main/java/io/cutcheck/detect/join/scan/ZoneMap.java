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
  private static final int SAMPLES = 16;
  private static final int NO_EVENT = -1;

  private final JoinContext context;
  private final Events events;
  private final int start;
  private final int end;
  private final int leaves;
  private final int firstZone;
  private int busiestProcess;

  /**
   * Four for each node: the first and last tick, and the first and last state. Null unless time
   * matters.
   */
  private int[] times;

  /** Sorts the bucket's rows in the index. */
  ZoneMap(Table table, HashIndex index, int bucket, ZoneFilter filter) {
    this.context = table.scope.context;
    this.events = context.order.events();
    this.start = index.start(bucket);
    this.end = index.start(bucket + 1);
    this.leaves = Integer.highestOneBit(2 * Math.ceilDiv(end - start, LEAF_ROWS) - 1);
    this.firstZone = filter.addZones(2 * leaves);

    context.meter.charge((long) STEPS_PER_ROW * (end - start));
    sortByTime(table, index.rows);
    int[] zoneOfRow = new int[Batch.CAPACITY];
    for (int first = start; first < end; first += Batch.CAPACITY) {
      int last = Math.min(end, first + Batch.CAPACITY);
      for (int place = first; place < last; place++) {
        zoneOfRow[place - first] = zoneOf(leafOf(place));
      }
      filter.summarise(table.rows(index.rows, first, last), zoneOfRow);
    }
    filter.mergeUpwards(firstZone, leaves);
    if (context.timeMatters) {
      findTimes(table, index.rows);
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

  /** A leaf's first place in the index. The next leaf's gives the end. */
  int firstPlace(int leaf) {
    return Math.min(end, start + (leaf - leaves) * LEAF_ROWS);
  }

  /** The next node that is not below this one. */
  static int skip(int node) {
    int above = node >>> Integer.numberOfTrailingZeros(~node);
    return above + Integer.signum(above); // at the end there is none above
  }

  /** From this node on, the first with a row at these ticks and states of the busiest process. */
  int firstDuring(int from, int firstTick, int lastTick, int firstState, int lastState) {
    int node = from;
    while (node != END
        && times != null
        && (times[4 * node] > lastTick
            || times[4 * node + 1] < firstTick
            || times[4 * node + 2] > lastState
            || times[4 * node + 3] < firstState)) {
      node = skip(node);
    }
    return node == END || isEmpty(node) ? END : node;
  }

  /** Such zones fill the tree's right end, and their summaries are no intervals. */
  private boolean isEmpty(int node) {
    int levelsBelow = Integer.numberOfLeadingZeros(node) - Integer.numberOfLeadingZeros(leaves);
    return firstPlace(node << levelsBelow) == end;
  }

  private int leafOf(int place) {
    return leaves + (place - start) / LEAF_ROWS;
  }

  private void findTimes(Table table, int[] rows) {
    int[] openings = new int[end - start];
    int[] closings = new int[openings.length];
    for (int at = 0; at < openings.length; at++) {
      openings[at] = table.openingEvent(rows[start + at]);
      closings[at] = table.closingEvent(rows[start + at]);
    }
    busiestProcess = mostFrequentProcess(openings, closings);
    times = new int[8 * leaves];
    for (int place = 0; place < times.length; place += 2) {
      times[place] = Integer.MAX_VALUE;
      times[place + 1] = -1;
    }
    Timeline timeline = context.order.timeline();
    for (int at = 0; at < openings.length; at++) {
      include(
          4 * leafOf(start + at),
          openings[at] == NO_EVENT ? 0 : timeline.since(openings[at]),
          closings[at] == NO_EVENT ? Integer.MAX_VALUE : timeline.until(closings[at]));
    }
    for (int at = 0; at < openings.length; at++) {
      addStates(leafOf(start + at), openings[at], closings[at]);
    }
    for (int node = 2 * leaves - 1; node > ROOT; node--) {
      include(4 * (node / 2), times[4 * node], times[4 * node + 1]);
      include(4 * (node / 2) + 2, times[4 * node + 2], times[4 * node + 3]);
    }
  }

  private void addStates(int leaf, int opening, int closing) {
    ClusterClocks clusters = context.bounds.clusters();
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

  /** In a sample. */
  private int mostFrequentProcess(int[] openings, int[] closings) {
    Int2IntOpenHashMap counts = new Int2IntOpenHashMap();
    int busiest = 0;
    for (int at = 0; at < openings.length; at += openings.length / SAMPLES + 1) {
      for (int event : new int[] {openings[at], closings[at]}) {
        if (event != NO_EVENT && counts.addTo(events.processOf(event), 1) >= counts.get(busiest)) {
          busiest = events.processOf(event);
        }
      }
    }
    return busiest;
  }

  private void sortByTime(Table table, int[] rows) {
    long[] keyed = new long[end - start];
    for (int at = 0; at < keyed.length; at++) {
      keyed[at] = table.openingEvent(rows[start + at]);
    }
    for (int at = 0; at < keyed.length; at++) {
      long time = keyed[at] == NO_EVENT ? 0 : context.ranks[(int) keyed[at]] + 1L;
      keyed[at] = time << Integer.SIZE | rows[start + at];
    }
    Arrays.sort(keyed);
    for (int place = start; place < end; place++) {
      rows[place] = (int) keyed[place - start];
    }
  }
}
