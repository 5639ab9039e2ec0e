package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.BlockContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Groups a table's rows into <em>zones</em>, whose {@link Summary}s can settle all their rows at
 * once (small materialised aggregates: Moerkotte 1998). At first the zones are the buckets. Once
 * going through large ones has cost more than a sort would, they are put in order of time and
 * divided into a tree of smaller zones. A zone's parts have greater numbers than it has.
 */
final class ZoneTree {
  private static final int STEPS_PER_SORTED_ROW = 16;

  /** The most rows in one bucket. */
  final int largestBucket;

  private final BlockContext context;
  private final CandidateTable table;
  private final int zoneSize;

  // By zone, the range of its parts; or for a leaf, of its places in the order of rows.
  private final IntArrayList first;
  private final IntArrayList end;
  private final BitSet divided = new BitSet();

  private int[] order;
  private int[] leafOfRow;
  private long rowsVisited;

  ZoneTree(BlockContext context, CandidateTable table) {
    this.context = context;
    this.table = table;
    this.zoneSize = context.sizes.zone();
    this.leafOfRow = table.bucketOfRow.elements();
    int[] starts = new int[table.index.size()];
    int[] ends = new int[starts.length];
    for (int row = 0; row < table.size(); row++) {
      ends[leafOfRow[row]]++;
    }
    int largest = 0;
    for (int bucket = 0, place = 0; bucket < ends.length; bucket++) {
      largest = Math.max(largest, ends[bucket]);
      starts[bucket] = place;
      place += ends[bucket];
      ends[bucket] = place;
    }
    this.largestBucket = largest;
    this.first = IntArrayList.wrap(starts);
    this.end = IntArrayList.wrap(ends);
  }

  int zones() {
    return first.size();
  }

  boolean isRefined() {
    return !divided.isEmpty();
  }

  boolean isLeaf(int zone) {
    return !divided.get(zone);
  }

  int first(int zone) {
    return first.getInt(zone);
  }

  int end(int zone) {
    return end.getInt(zone);
  }

  int[] leafOfRow() {
    return leafOfRow;
  }

  /** The rows, leaf by leaf. */
  int[] order() {
    if (order == null) {
      order = new int[table.size()];
      int[] next = first.toIntArray();
      for (int row = 0; row < order.length; row++) {
        order[next[leafOfRow[row]]++] = row;
      }
      context.charge(2L * order.length);
    }
    return order;
  }

  /** Is told which zones are about to be opened, and may first divide them. */
  void expect(int[] zones, int count) {
    if (!isRefined()) {
      for (int i = 0; i < count; i++) {
        int rows = end(zones[i]) - first(zones[i]);
        rowsVisited += rows > zoneSize ? rows : 0;
      }
      if (rowsVisited > (long) zoneSize / 2 * table.size()) {
        refine();
      }
    }
  }

  private void refine() {
    order();
    leafOfRow = leafOfRow.clone();
    for (int zone = 0, buckets = zones(); zone < zones(); zone++) {
      int start = first(zone);
      int stop = end(zone);
      if (stop - start <= zoneSize) {
        for (int place = start; place < stop; place++) {
          leafOfRow[order[place]] = zone;
        }
        continue;
      }
      if (zone < buckets) {
        sortByTime(start, stop);
      }
      long part = zoneSize;
      while (part * zoneSize < stop - start) {
        part *= zoneSize;
      }
      divided.set(zone);
      first.set(zone, zones());
      for (long place = start; place < stop; place += part) {
        first.add((int) place);
        end.add((int) Math.min(stop, place + part));
      }
      end.set(zone, zones());
    }
  }

  private void sortByTime(int start, int stop) {
    context.charge((long) STEPS_PER_SORTED_ROW * (stop - start));
    long[] timed = new long[stop - start];
    Arrays.setAll(timed, i -> (long) table.timeOf(order[start + i]) << 32 | order[start + i]);
    Arrays.sort(timed);
    for (int i = 0; i < timed.length; i++) {
      order[start + i] = (int) timed[i];
    }
  }
}
