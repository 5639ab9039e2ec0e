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
  private static final long[][] ZEROS = {new long[Batch.CAPACITY]};

  private final long[][] own;
  private final int width;

  /** How many places each first value has for itself: a power of 2. */
  private final int spread;

  /** The number of a tuple plus 1, or 0; the spare bits have its hash. At most half are taken. */
  private int[] places;

  /** The tuples, one after another, after a blank one for the places that are free. */
  private long[] values;

  private int size;
  private final long[] hashes = new long[Batch.CAPACITY];
  private final long[] differences = new long[Batch.CAPACITY];

  /** The estimates are of how many tuples there will be, and how many first values. */
  TupleIndex(List<Node> nodes, int tuples, int firstValues) {
    this.own = columnsOf(nodes);
    this.width = own.length;
    this.places = new int[HashCommon.nextPowerOfTwo(3 * tuples + 2)];
    this.spread =
        width > 1 ? Integer.highestOneBit(places.length / Math.max(1, firstValues) | 1) : 1;
    this.values = new long[(tuples + tuples / 2 + 1) * width];
  }

  /** The empty tuple counts as a 0. */
  private static long[][] columnsOf(List<Node> nodes) {
    if (nodes.isEmpty()) {
      return ZEROS;
    }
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
    values = LongArrays.grow(values, (size + count + 1) * width);
    lookUp(own, rows, count, found, true);
  }

  /** Likewise for other nodes, but a new tuple is {@link #ABSENT}. */
  void find(List<Node> others, int[] rows, int count, int[] found) {
    lookUp(columnsOf(others), rows, count, found, false);
  }

  /** Each loop's reads don't wait for each other, so their misses of the cache overlap. */
  private void lookUp(long[][] columns, int[] rows, int count, int[] found, boolean adding) {
    Arrays.fill(hashes, 0, count, 0);
    for (int part = 1; part < width; part++) {
      long[] column = columns[part];
      for (int i = 0; i < count; i++) {
        hashes[i] = HashCommon.mix(hashes[i] + column[rows[i]]);
      }
    }
    long[] first = columns[0];
    for (int i = 0; i < count; i++) {
      found[i] = (places[nearPlace(first[rows[i]], hashes[i])] & places.length - 1) - 1;
    }
    Arrays.fill(differences, 0, count, 0);
    for (int part = 0; part < width; part++) {
      long[] column = columns[part];
      for (int i = 0; i < count; i++) {
        differences[i] |= values[(found[i] + 1) * width + part] ^ column[rows[i]];
      }
    }
    for (int i = 0; i < count; i++) {
      if (found[i] == ABSENT ? adding : differences[i] != 0) {
        found[i] = search(hashes[i], columns, rows[i], adding);
      }
    }
  }

  /** The hash is that of the values after the first. */
  private int nearPlace(long first, long hash) {
    return (int) first * spread + ((int) hash & spread - 1) & places.length - 1;
  }

  private int placeOf(int near, long scrambled, int tries) {
    return near + (tries < NEAR_TRIES ? tries : (tries >> 1) * ((int) scrambled | 1) + (tries & 1))
        & places.length - 1;
  }

  private int tagOf(long scrambled) {
    return (int) (scrambled >>> Integer.SIZE) & -places.length;
  }

  private int search(long hash, long[][] columns, int row, boolean adding) {
    long scrambled = HashCommon.mix(hash + columns[0][row]);
    int tag = tagOf(scrambled);
    int near = nearPlace(columns[0][row], hash);
    int place = near;
    for (int tries = 1; places[place] != 0; place = placeOf(near, scrambled, tries++)) {
      int tuple = places[place] ^ tag;
      if ((tuple & -places.length) == 0 && matches(tuple, columns, row)) {
        return tuple - 1;
      }
    }
    if (!adding) {
      return ABSENT;
    }
    places[place] = ++size | tag;
    for (int part = 0; part < width; part++) {
      values[size * width + part] = columns[part][row];
    }
    return size - 1;
  }

  private boolean matches(int tuple, long[][] columns, int row) {
    long difference = 0;
    for (int part = 0; part < width; part++) {
      difference |= values[tuple * width + part] ^ columns[part][row];
    }
    return difference == 0;
  }

  private void grow(int capacity) {
    places = new int[capacity];
    for (int tuple = 1; tuple <= size; tuple++) {
      long hash = 0;
      for (int part = 1; part < width; part++) {
        hash = HashCommon.mix(hash + values[tuple * width + part]);
      }
      long scrambled = HashCommon.mix(hash + values[tuple * width]);
      int near = nearPlace(values[tuple * width], hash);
      int tries = 0;
      while (places[placeOf(near, scrambled, tries)] != 0) {
        tries++;
      }
      places[placeOf(near, scrambled, tries)] = tuple | tagOf(scrambled);
    }
  }
}
