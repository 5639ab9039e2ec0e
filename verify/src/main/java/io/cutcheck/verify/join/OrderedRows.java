package io.cutcheck.verify.join;

import io.cutcheck.query.Lists;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.RowBatch;
import java.util.List;

/**
 * Pairs cases with the rows that meet their {@link Requirement}s, where few rows need a look. Each
 * bucket is sorted by what its rows offer for the first requirement. For each requirement, a row
 * knows the best offer up to it and the best from it on. While either is too little, that row and
 * all on that side of it are out. What is left after cutting from both ends is the case's
 * <em>stretch</em>. Any order of the rows would be sound.
 */
final class OrderedRows {
  private static final int LONGEST_STRETCH = 48;
  private static final int FEW_CASES = 1024;
  private static final int STEPS_PER_ROW = 12;
  private static final int STEPS_PER_DEMAND = 4;

  /** Rows share their best offers in groups of two to this power. */
  private static final int GROUP_BITS = 2;

  private final BlockContext context;
  private final Requirements requirements;
  private final List<Requirement> all;
  private final int bucketSlot;

  /** By bucket, its first place, which starts a group; and one past its last. */
  private final int[] starts;

  private final int[] ends;
  private final int[] rows;

  // By requirement, and then by place or by group.
  private final long[][] offers;
  private final long[][] bestUpTo;
  private final long[][] bestFrom;

  /** By requirement and case. */
  private final long[][] demands;

  private final int[] kept;
  private final RowBuffer pairs;
  private final Sink pairing;
  private final boolean onlyDrops;
  private int used;
  private int left;
  private long cases;
  private long casesLeft;

  /**
   * The slot has each case's bucket, and in what goes to {@code next} a row of the table. Without a
   * {@code next} it pairs none, and only drops those that no row is good for.
   */
  OrderedRows(
      BlockContext context,
      CandidateTable table,
      Requirements requirements,
      int bucketSlot,
      Sink next) {
    this.context = context;
    this.requirements = requirements;
    this.all = Lists.concat(requirements.cheap, requirements.dear);
    this.bucketSlot = bucketSlot;
    this.starts = new int[table.index.size()];
    this.ends = new int[starts.length];
    this.rows = new int[layOut(table)];
    this.offers = new long[all.size()][rows.length];
    this.bestUpTo = new long[all.size()][rows.length >> GROUP_BITS];
    this.bestFrom = new long[all.size()][rows.length >> GROUP_BITS];
    this.kept = new int[context.sizes.batch()];
    this.demands = new long[all.size()][kept.length];
    this.pairs = new RowBuffer(context, bucketSlot, false, next);
    this.pairing = pairs.filledBy(this::pair);
    this.onlyDrops = next == null;
    context.charge((long) (STEPS_PER_ROW + all.size()) * table.size());
    long[] byRow = new long[table.size()];
    for (int at = 0; at < all.size(); at++) {
      Requirement requirement = all.get(at);
      table.forEachBatch((batch, first) -> requirement.offers(batch, byRow, first));
      if (at == 0) {
        sort(table, byRow);
      }
      fill(at, byRow);
    }
  }

  /** Returns the number of places. Each bucket is still empty. */
  private int layOut(CandidateTable table) {
    table.bucketOfRow.forEach(bucket -> ends[bucket]++);
    int groups = 0;
    for (int bucket = 0; bucket < starts.length; bucket++) {
      starts[bucket] = groups << GROUP_BITS;
      groups += Math.ceilDiv(ends[bucket], 1 << GROUP_BITS);
      ends[bucket] = starts[bucket];
    }
    return groups << GROUP_BITS;
  }

  private void sort(CandidateTable table, long[] keys) {
    for (int row : RowSort.ascending(keys)) {
      rows[ends[table.bucketOfRow.getInt(row)]++] = row;
    }
  }

  private void fill(int at, long[] byRow) {
    long[] own = offers[at];
    for (int place = 0; place < own.length; place++) {
      own[place] = byRow[rows[place]];
    }
    for (int bucket = 0; bucket < starts.length; bucket++) {
      long best = Long.MIN_VALUE;
      for (int place = starts[bucket]; place < ends[bucket]; place++) {
        best = Math.max(best, own[place]);
        bestUpTo[at][place >> GROUP_BITS] = best;
      }
      best = Long.MIN_VALUE;
      for (int place = ends[bucket] - 1; place >= starts[bucket]; place--) {
        best = Math.max(best, own[place]);
        bestFrom[at][place >> GROUP_BITS] = best;
      }
    }
  }

  /** False once it has left most cases in their batches. */
  boolean pays() {
    return cases < FEW_CASES || casesLeft < cases - cases / 4;
  }

  /** Pairs the cases that have a short stretch, and leaves only the others in the batch. */
  void take(RowBatch batch) {
    cases += batch.size;
    take(batch, requirements.cheap.size());
    if (!requirements.dear.isEmpty()) {
      take(batch, all.size());
    }
    casesLeft += batch.size;
  }

  private void take(RowBatch batch, int count) {
    if (count > 0 && batch.size > 0) {
      used = count;
      for (int at = 0; at < used; at++) {
        all.get(at).demands(batch, demands[at]);
      }
      context.charge((long) STEPS_PER_DEMAND * used * batch.size);
      left = 0;
      pairing.push(batch);
      batch.keep(kept, left);
    }
  }

  private void pair(RowBatch batch) {
    int[] buckets = batch.members(bucketSlot);
    for (int row = 0; row < batch.size; row++) {
      int first = starts[buckets[row]] >> GROUP_BITS;
      int end = (ends[buckets[row]] - 1 >> GROUP_BITS) + 1;
      for (int at = 0; at < used && first < end; at++) {
        long demand = demands[at][row];
        first = cutFromStart(bestUpTo[at], demand, first, end);
        end = cutFromEnd(bestFrom[at], demand, first, end);
      }
      if (end - first << GROUP_BITS > LONGEST_STRETCH) {
        kept[left++] = row;
      } else {
        pairWith(row, first << GROUP_BITS, Math.min(end << GROUP_BITS, ends[buckets[row]]));
      }
    }
  }

  /** The first group whose best offer so far is enough, or else the end. */
  private static int cutFromStart(long[] best, long demand, int first, int end) {
    int low = first;
    for (int high = best[first] < demand ? end : first; low < high; ) {
      int middle = low + high >>> 1;
      boolean isShort = best[middle] < demand;
      low = isShort ? middle + 1 : low;
      high = isShort ? high : middle;
    }
    return low;
  }

  /** The first group from which on no offer is enough, or else the end. */
  private static int cutFromEnd(long[] best, long demand, int first, int end) {
    int high = end;
    for (int low = best[end - 1] < demand ? first : end; low < high; ) {
      int middle = low + high >>> 1;
      boolean isShort = best[middle] < demand;
      low = isShort ? low : middle + 1;
      high = isShort ? middle : high;
    }
    return high;
  }

  private void pairWith(int row, int first, int end) {
    for (int place = first; place < end; place++) {
      boolean meets = true;
      for (int at = 0; at < used; at++) {
        meets &= offers[at][place] >= demands[at][row];
      }
      if (meets && onlyDrops) {
        kept[left++] = row;
        return;
      } else if (meets) {
        pairs.add(row, rows[place]);
      }
    }
  }
}
