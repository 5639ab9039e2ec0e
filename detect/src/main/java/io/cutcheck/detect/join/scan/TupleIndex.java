package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.Node;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers from 0 the distinct tuples that some nodes evaluate to, a batch at a time. Tables and
 * cases mostly come in the order of a tuple's first value, such as a key. So tuples with
 * neighbouring first values are first tried in neighbouring places, which stay in the processor's
 * cache. Should those be taken, it goes on by double hashing.
 */
final class TupleIndex {
  static final int ABSENT = -1;
  private static final int NEAR_TRIES = 4;

  private final long[][] own;
  private final int width;

  /** How many places each first value has for itself: a power of 2. */
  private final int spread;

  /** The number of a tuple plus 1, or 0. At most half are taken. */
  private int[] places;

  /** The tuples, one after another. */
  private long[] values;

  private int size;
  private final long[] hashes = new long[Batch.CAPACITY];

  /** The estimates are of how many tuples there will be, and how many first values. */
  TupleIndex(List<Node> nodes, int tuples, int firstValues) {
    this.own = columnsOf(nodes);
    this.width = own.length;
    this.places = new int[HashCommon.nextPowerOfTwo(2 * tuples + 2)];
    this.spread =
        width > 1 ? Integer.highestOneBit(places.length / Math.max(1, firstValues) | 1) : 1;
    this.values = new long[(tuples + 1) * width];
  }

  private static long[][] columnsOf(List<Node> nodes) {
    long[][] columns = new long[nodes.size()][];
    for (int part = 0; part < columns.length; part++) {
      columns[part] = nodes.get(part).low;
    }
    return columns;
  }

  int size() {
    return size;
  }

  /** Gives each of the rows the number of its tuple, as the nodes have just been evaluated. */
  void add(int[] rows, int count, int[] found) {
    if (2 * (size + count) > places.length) {
      grow(HashCommon.nextPowerOfTwo(2 * (size + count)));
    }
    values = LongArrays.grow(values, (size + count) * width);
    lookUp(own, rows, count, found, true);
  }

  /** Likewise for other nodes, but a new tuple is {@link #ABSENT}. */
  void find(List<Node> others, int[] rows, int count, int[] found) {
    lookUp(columnsOf(others), rows, count, found, false);
  }

  private void lookUp(long[][] columns, int[] rows, int count, int[] found, boolean adding) {
    Arrays.fill(hashes, 0, count, 0);
    for (long[] column : columns) {
      for (int i = 0; i < count; i++) {
        hashes[i] = HashCommon.mix(hashes[i] + column[rows[i]]);
      }
    }
    // These reads don't wait for each other, so the processor overlaps their misses of the cache.
    long[] first = width == 0 ? hashes : columns[0];
    for (int i = 0; i < count; i++) {
      found[i] = places[placeOf(width == 0 ? 0 : first[rows[i]], hashes[i], 0)] - 1;
    }
    for (int i = 0; i < count; i++) {
      if (found[i] == ABSENT ? adding : !matches(found[i], columns, rows[i])) {
        found[i] = search(hashes[i], columns, rows[i], adding);
      }
    }
  }

  private int placeOf(long first, long hash, int tries) {
    int near = (int) first * spread + ((int) hash & spread - 1);
    int stride = tries < NEAR_TRIES ? 1 : (int) (hash >>> Integer.SIZE) | 1;
    return near + tries * stride & places.length - 1;
  }

  private int search(long hash, long[][] columns, int row, boolean adding) {
    long first = width == 0 ? 0 : columns[0][row];
    int place = placeOf(first, hash, 0);
    for (int tries = 1; places[place] != 0; place = placeOf(first, hash, tries++)) {
      if (matches(places[place] - 1, columns, row)) {
        return places[place] - 1;
      }
    }
    if (!adding) {
      return ABSENT;
    }
    for (int part = 0; part < width; part++) {
      values[size * width + part] = columns[part][row];
    }
    places[place] = ++size;
    return size - 1;
  }

  private boolean matches(int number, long[][] columns, int row) {
    long difference = 0;
    for (int part = 0; part < width; part++) {
      difference |= values[number * width + part] ^ columns[part][row];
    }
    return difference == 0;
  }

  private void grow(int capacity) {
    places = new int[capacity];
    for (int number = 0; number < size; number++) {
      long hash = 0;
      for (int part = 0; part < width; part++) {
        hash = HashCommon.mix(hash + values[number * width + part]);
      }
      long first = width == 0 ? 0 : values[number * width];
      int tries = 0;
      while (places[placeOf(first, hash, tries)] != 0) {
        tries++;
      }
      places[placeOf(first, hash, tries)] = number + 1;
    }
  }
}
