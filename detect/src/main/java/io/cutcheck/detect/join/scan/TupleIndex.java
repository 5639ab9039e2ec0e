package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.Node;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/** Numbers from 0 the distinct tuples that some nodes evaluate to, a batch at a time. */
final class TupleIndex {
  static final int ABSENT = -1;

  private final List<Node> nodes;
  private final int width;

  /** By a hash of the tuple. Should two tuples have the same, the later takes the next free one. */
  private final Long2IntOpenHashMap numbers;

  /** The tuples, one after another. */
  private final LongArrayList values = new LongArrayList();

  private final long[] hashes = new long[Batch.CAPACITY];

  TupleIndex(List<Node> nodes, int expected) {
    this.nodes = nodes;
    this.width = nodes.size();
    this.numbers = new Long2IntOpenHashMap(expected);
    numbers.defaultReturnValue(ABSENT);
  }

  int size() {
    return numbers.size();
  }

  /** Gives each of the rows the number of its tuple, as the nodes have just been evaluated. */
  void add(int[] rows, int count, int[] found) {
    lookUp(nodes, rows, count, found, true);
  }

  /** Likewise for other nodes, but a new tuple is {@link #ABSENT}. */
  void find(List<Node> others, int[] rows, int count, int[] found) {
    lookUp(others, rows, count, found, false);
  }

  private void lookUp(List<Node> from, int[] rows, int count, int[] found, boolean adding) {
    long[][] columns = new long[width][];
    Arrays.fill(hashes, 0, count, 0);
    for (int part = 0; part < width; part++) {
      long[] column = from.get(part).low;
      columns[part] = column;
      for (int i = 0; i < count; i++) {
        hashes[i] = HashCommon.mix(hashes[i]) + column[rows[i]];
      }
    }
    // These lookups don't wait for each other, so the processor overlaps their misses of the cache.
    for (int i = 0; i < count; i++) {
      found[i] = i > 0 && hashes[i] == hashes[i - 1] ? found[i - 1] : numbers.get(hashes[i]);
    }
    for (int i = 0; i < count; i++) {
      if (found[i] == ABSENT ? adding : !matches(found[i], columns, rows[i])) {
        found[i] = search(hashes[i], columns, rows[i], adding);
      }
    }
  }

  private int search(long firstHash, long[][] columns, int row, boolean adding) {
    long hash = firstHash;
    int number = numbers.get(hash);
    while (number != ABSENT && !matches(number, columns, row)) {
      number = numbers.get(++hash);
    }
    if (number == ABSENT && adding) {
      number = numbers.size();
      numbers.put(hash, number);
      for (long[] column : columns) {
        values.add(column[row]);
      }
    }
    return number;
  }

  private boolean matches(int number, long[][] columns, int row) {
    for (int part = 0; part < width; part++) {
      if (values.getLong(number * width + part) != columns[part][row]) {
        return false;
      }
    }
    return true;
  }
}
