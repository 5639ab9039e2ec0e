package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.order.RadixSort;
import java.util.Arrays;

/**
 * A table's buckets, each sorted by one of several numbers that its rows have. For each number, a
 * block of rows knows the greatest up to it and the greatest from it on. Binary searches in those
 * give the <em>band</em> of blocks outside of which no row reaches all of some thresholds. With two
 * numbers the band is empty if no row does, and it is short if the numbers mostly move together, as
 * versions and times do.
 */
final class SortedBuckets {
  /** The most rows of a band that are tested one by one. They are the bits of a word. */
  static final int WIDEST_BAND = Long.SIZE;

  private static final int BLOCK = 8;

  private final HashIndex index;

  /** By place, the row; each bucket has the places that it has in the index. */
  private final int[] rows;

  /** By bucket. One that fits a block has none. */
  private final int[] firstBlock;

  // By number, and then by place or by block.
  private final long[][] values;
  private final long[][] upTo;
  private final long[][] onward;

  private int start;
  private int end;

  /** The numbers are by row, and it sorts by the first. */
  SortedBuckets(HashIndex index, long[][] numbers) {
    this.index = index;
    this.rows = sorted(index, numbers[0]);
    this.firstBlock = new int[index.bucketCount() + 1];
    for (int bucket = 0; bucket < index.bucketCount(); bucket++) {
      int size = index.sizeOf(bucket);
      firstBlock[bucket + 1] = firstBlock[bucket] + (size > BLOCK ? Math.ceilDiv(size, BLOCK) : 0);
    }
    this.values = new long[numbers.length][];
    this.upTo = new long[numbers.length][firstBlock[index.bucketCount()]];
    this.onward = new long[numbers.length][firstBlock[index.bucketCount()]];
    for (int number = 0; number < numbers.length; number++) {
      values[number] = byPlace(numbers[number]);
      for (int bucket = 0; bucket < index.bucketCount(); bucket++) {
        summarise(number, bucket);
      }
    }
  }

  /** The index's rows, each bucket's in the order of their keys' leading bits. */
  static int[] sorted(HashIndex index, long[] keys) {
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (long key : keys) {
      least = Math.min(least, key);
      greatest = Math.max(greatest, key);
    }
    int shift = Math.max(0, Integer.SIZE + 1 - Long.numberOfLeadingZeros(greatest - least));
    long[] pairs = new long[index.start(index.bucketCount())];
    for (int place = 0; place < pairs.length; place++) {
      int row = index.rows[place];
      pairs[place] = keys[row] - least >>> shift << Integer.SIZE | row;
    }
    int[] next = new int[index.bucketCount()];
    Arrays.setAll(next, index::start);
    int[] sorted = new int[pairs.length];
    for (int row : RadixSort.lowHalvesByHigh(pairs, (int) (greatest - least >>> shift))) {
      sorted[next[index.bucketOf(row)]++] = row;
    }
    return sorted;
  }

  private long[] byPlace(long[] byRow) {
    long[] gathered = new long[rows.length];
    for (int place = 0; place < rows.length; place++) {
      gathered[place] = byRow[rows[place]];
    }
    return gathered;
  }

  private void summarise(int number, int bucket) {
    int first = firstBlock[bucket];
    int last = firstBlock[bucket + 1] - 1;
    long soFar = Long.MIN_VALUE;
    for (int block = first, place = index.start(bucket); block <= last; block++) {
      long own = Long.MIN_VALUE;
      for (int stop = Math.min(place + BLOCK, index.start(bucket + 1)); place < stop; place++) {
        own = Math.max(own, values[number][place]);
      }
      soFar = Math.max(soFar, own);
      upTo[number][block] = soFar;
      onward[number][block] = own;
    }
    for (int block = last - 1; block >= first; block--) {
      onward[number][block] = Math.max(onward[number][block], onward[number][block + 1]);
    }
  }

  /**
   * Finds the band for the first so many thresholds of one case, and returns how many rows it has.
   */
  int findBand(int bucket, long[][] needed, int count, int of) {
    start = index.start(bucket);
    end = index.start(bucket + 1);
    int base = firstBlock[bucket];
    int first = base;
    int last = firstBlock[bucket + 1] - 1;
    if (last < first) {
      return end - start;
    }
    for (int number = 0; number < count; number++) {
      long least = needed[number][of];
      if (upTo[number][last] < least || onward[number][first] < least) {
        return 0;
      }
      if (upTo[number][first] < least) {
        first = firstReaching(upTo[number], least, first, last);
      }
      if (onward[number][last] < least) {
        last = lastReaching(onward[number], least, first, last);
      }
    }
    end = Math.min(end, start + (last + 1 - base) * BLOCK);
    start += (first - base) * BLOCK;
    return end - start;
  }

  /** The last one does. */
  private static int firstReaching(long[] rising, long least, int first, int last) {
    int found = last;
    for (int left = last - first + 1; left > 1; left -= left >> 1) {
      found = rising[found - (left >> 1)] >= least ? found - (left >> 1) : found;
    }
    return found;
  }

  /** The first one does. */
  private static int lastReaching(long[] falling, long least, int first, int last) {
    int found = first;
    for (int left = last - first + 1; left > 1; left -= left >> 1) {
      found = falling[found + (left >> 1)] >= least ? found + (left >> 1) : found;
    }
    return found;
  }

  /**
   * Just after a band of at most {@link #WIDEST_BAND} rows was found: a bit for each that passes.
   */
  long passing(long[][] needed, int count, int of) {
    long passing = -1;
    for (int number = count - 1; number >= 0 && passing != 0; number--) {
      long[] own = values[number];
      long least = needed[number][of];
      long bits = 0;
      for (int place = end - 1; place >= start; place--) {
        bits = bits << 1 | (own[place] >= least ? 1 : 0);
      }
      passing &= bits;
    }
    return passing;
  }

  /** The row of one of those bits. */
  int rowAt(int bit) {
    return rows[start + bit];
  }
}
