package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.interval.ScalarNode;
import io.cutcheck.detect.order.ClusterClocks;
import io.cutcheck.detect.order.CutBounds;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The rows of a large bucket in order of time, under a binary tree of zones. Each zone knows the
 * extremes of what the conditions read of its rows, and the time in which any of them is in its
 * domain: in ticks of the run's timeline, and in states of the process that the rows have most to
 * do with. A scan skips the zones that these rule out, so that an inequality, a {@code before} or
 * mere distance in time keeps a hot key from costing all pairs of its rows.
 */
final class ZoneMap {
  private static final int LEAF_ROWS = 4;

  private final JoinContext context;
  private final ZoneFilter filter;
  private final int[] rows;
  private final int leaves;
  private final int busiestProcess;

  /**
   * Values for each zone: the filter's, then the states, and last the ticks. Zone z has children 2z
   * and 2z + 1.
   */
  private final int width;

  private final long[] least;
  private final long[] greatest;

  ZoneMap(RowTable table, int[] bucket, ZoneFilter filter) {
    this.context = table.context;
    this.filter = filter;
    this.rows = inOrderOfTime(table, bucket);
    this.busiestProcess = busiestProcess(table, bucket);
    this.leaves = Integer.highestOneBit(2 * Math.ceilDiv(rows.length, LEAF_ROWS) - 1);
    this.width = filter.valueCount() + 2;
    this.least = new long[2 * leaves * width];
    this.greatest = new long[least.length];
    Arrays.fill(least, Long.MAX_VALUE);
    Arrays.fill(greatest, Long.MIN_VALUE);
    for (int place = 0; place < rows.length; place++) {
      summarise(table, rows[place], (leaves + place / LEAF_ROWS) * width);
    }
    for (int zone = 2 * leaves - 1; zone > 1; zone--) {
      for (int value = 0; value < width; value++) {
        include(
            zone / 2 * width + value, least[zone * width + value], greatest[zone * width + value]);
      }
    }
  }

  /** Whether the values alone rule out every row, whatever the ticks. */
  boolean excludesAll() {
    return excludesByValue(1);
  }

  /** Visits the rows that are not ruled out, until the visitor returns true. */
  boolean scan(IntPredicate visitor) {
    return scan(1, visitor);
  }

  private boolean scan(int zone, IntPredicate visitor) {
    int ticks = (zone + 1) * width - 1;
    CutBounds bounds = context.bounds();
    if (least[ticks] > bounds.lastTick()
        || greatest[ticks] < bounds.firstTick()
        || least[ticks - 1] > bounds.high(busiestProcess)
        || greatest[ticks - 1] < bounds.low(busiestProcess)
        || excludesByValue(zone)) {
      return false;
    }
    if (zone < leaves) {
      return scan(2 * zone, visitor) || scan(2 * zone + 1, visitor);
    }
    int first = (zone - leaves) * LEAF_ROWS;
    for (int place = first; place < Math.min(rows.length, first + LEAF_ROWS); place++) {
      if (visitor.test(rows[place])) {
        return true;
      }
    }
    return false;
  }

  private boolean excludesByValue(int zone) {
    context.steps().charge(filter.cost());
    for (int value = 0; value < filter.valueCount(); value++) {
      filter.setZoneValue(value, least[zone * width + value], greatest[zone * width + value]);
    }
    return filter.excludesZone();
  }

  private void summarise(RowTable table, int row, int zoneStart) {
    context.steps().charge(20 + filter.cost());
    table.moveTo(row, filter.rowCursor());
    for (int index = 0; index < filter.valueCount(); index++) {
      ScalarNode value = filter.rowValue(index);
      value.evaluate();
      include(zoneStart + index, value.min(), value.max());
    }
    Timeline timeline = context.order().timeline();
    int opening = table.openingEvent(row);
    int closing = table.closingEvent(row);
    Events events = context.order().events();
    ClusterClocks clusters = context.clusters();
    include(
        zoneStart + width - 2,
        opening < 0
            ? 0
            : clusters.leastBeside(
                events.processOf(opening), events.numberOf(opening), busiestProcess),
        closing < 0
            ? Integer.MAX_VALUE
            : clusters.greatestBeside(
                events.processOf(closing), events.numberOf(closing) - 1, busiestProcess));
    include(
        zoneStart + width - 1,
        opening < 0 ? 0 : timeline.since(opening),
        closing < 0 ? Integer.MAX_VALUE : timeline.until(closing));
  }

  private void include(int place, long min, long max) {
    least[place] = Math.min(least[place], min);
    greatest[place] = Math.max(greatest[place], max);
  }

  private static int busiestProcess(RowTable table, int[] bucket) {
    Events events = table.context.order().events();
    Int2IntMap counts = new Int2IntOpenHashMap();
    int busiest = 0;
    for (int row : bucket) {
      for (int event : new int[] {table.openingEvent(row), table.closingEvent(row)}) {
        if (event >= 0
            && counts.mergeInt(events.processOf(event), 1, Integer::sum) > counts.get(busiest)) {
          busiest = events.processOf(event);
        }
      }
    }
    return busiest;
  }

  private static int[] inOrderOfTime(RowTable table, int[] bucket) {
    int[] ranks = table.context.order().ranks();
    long[] keyed = new long[bucket.length];
    for (int i = 0; i < bucket.length; i++) {
      int opening = table.openingEvent(bucket[i]);
      keyed[i] = (opening < 0 ? 0 : ranks[opening] + 1L) << Integer.SIZE | bucket[i];
    }
    Arrays.sort(keyed);
    Arrays.setAll(bucket, i -> (int) keyed[i]);
    return bucket;
  }
}
