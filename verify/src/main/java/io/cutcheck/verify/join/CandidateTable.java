package io.cutcheck.verify.join;

import io.cutcheck.verify.interval.QuantifiedName;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The rows that a name may be bound to, in <em>buckets</em> of equal join keys. A row is a message,
 * a key, or a process with a range of its states. Rows are added, and then the table is sealed.
 */
final class CandidateTable {
  /** The join key of the next row to add, or of the next bucket to find. */
  final long[] tuple;

  private final QuantifiedName name;
  private final TupleIndex index;
  private final int width;
  private IntArrayList added = new IntArrayList();
  private IntArrayList bucketOfRow = new IntArrayList();
  private int[] rows;
  private int[] firstOfBucket;

  CandidateTable(QuantifiedName name, int keyColumns) {
    this.name = name;
    this.tuple = new long[keyColumns];
    this.index = new TupleIndex(keyColumns);
    this.width = name.isState() ? 3 : 1;
  }

  void add(int member, int from, int to) {
    added.add(member);
    if (width > 1) {
      added.add(from);
      added.add(to);
    }
    if (tuple.length > 0) {
      bucketOfRow.add(index.add(tuple));
    }
  }

  void seal() {
    rows = added.elements();
    if (tuple.length == 0) {
      firstOfBucket = new int[] {0, added.size() / width};
    } else {
      sortByBucket(bucketOfRow.elements(), bucketOfRow.size());
    }
    added = null;
    bucketOfRow = null;
  }

  private void sortByBucket(int[] buckets, int count) {
    firstOfBucket = new int[index.size() + 1];
    for (int row = 0; row < count; row++) {
      firstOfBucket[buckets[row] + 1]++;
    }
    for (int bucket = 0; bucket < index.size(); bucket++) {
      firstOfBucket[bucket + 1] += firstOfBucket[bucket];
    }
    int[] next = firstOfBucket.clone();
    int[] sorted = new int[count * width];
    for (int row = 0; row < count; row++) {
      int place = next[buckets[row]]++ * width;
      for (int i = 0; i < width; i++) {
        sorted[place + i] = rows[row * width + i];
      }
    }
    rows = sorted;
  }

  boolean isEmpty() {
    return firstOfBucket[firstOfBucket.length - 1] == 0;
  }

  /** The bucket whose key is in {@link #tuple}, or a negative number. */
  int findBucket() {
    return tuple.length == 0 ? 0 : index.find(tuple);
  }

  /** The bucket's first row; the number of buckets gives the total. */
  int firstRow(int bucket) {
    return firstOfBucket[bucket];
  }

  void bind(int row) {
    if (width == 1) {
      name.member = rows[row];
    } else {
      name.bind(rows[3 * row], rows[3 * row + 1], rows[3 * row + 2]);
    }
  }

  /** Reorders the rows from this one on: each place gets the row at that offset. */
  void permute(int firstRow, int[] offsets) {
    int[] old = new int[offsets.length * width];
    System.arraycopy(rows, firstRow * width, old, 0, old.length);
    for (int i = 0; i < offsets.length; i++) {
      System.arraycopy(old, offsets[i] * width, rows, (firstRow + i) * width, width);
    }
  }
}
