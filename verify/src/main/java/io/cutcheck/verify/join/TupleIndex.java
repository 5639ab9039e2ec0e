package io.cutcheck.verify.join;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/** A hash table that numbers distinct tuples of longs from 0, in order of arrival. */
final class TupleIndex {
  static final int ABSENT = -1;

  private final int width;
  private long[] tuples;
  private int size;

  /** Each tuple's number plus one, by open addressing. */
  private int[] table = new int[16];

  TupleIndex(int width) {
    this.width = width;
    this.tuples = new long[width * table.length / 2];
  }

  int size() {
    return size;
  }

  int find(long[] tuple) {
    return table[placeOf(tuple, 0)] - 1;
  }

  int add(long[] tuple) {
    int place = placeOf(tuple, 0);
    if (table[place] != 0) {
      return table[place] - 1;
    }
    System.arraycopy(tuple, 0, tuples, size * width, width);
    table[place] = ++size;
    if (2 * size == table.length) {
      table = new int[4 * size];
      tuples = Arrays.copyOf(tuples, 2 * size * width);
      for (int number = 0; number < size; number++) {
        table[placeOf(tuples, number * width)] = number + 1;
      }
    }
    return size - 1;
  }

  private int placeOf(long[] source, int offset) {
    long hash = 0;
    for (int i = 0; i < width; i++) {
      hash = HashCommon.murmurHash3(hash + source[offset + i]);
    }
    int place = (int) hash & table.length - 1;
    while (table[place] != 0 && !matches(table[place] - 1, source, offset)) {
      place = place + 1 & table.length - 1;
    }
    return place;
  }

  private boolean matches(int number, long[] source, int offset) {
    for (int i = 0; i < width; i++) {
      if (tuples[number * width + i] != source[offset + i]) {
        return false;
      }
    }
    return true;
  }
}
