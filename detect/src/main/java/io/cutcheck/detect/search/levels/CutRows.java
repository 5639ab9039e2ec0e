package io.cutcheck.detect.search.levels;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** A growable array of encoded cuts. */
final class CutRows {
  private final int words;
  private long[] all = LongArrays.EMPTY_ARRAY;
  private int size;

  CutRows(int words) {
    this.words = words;
  }

  int size() {
    return size;
  }

  int words() {
    return words;
  }

  void add(long[] row) {
    all = LongArrays.grow(all, (size + 1) * words);
    for (int word = 0; word < words; word++) {
      all[size * words + word] = row[word];
    }
    size++;
  }

  /** Overwrites the row with the one at this index, and returns it. */
  long[] read(int index, long[] row) {
    for (int word = 0; word < words; word++) {
      row[word] = all[index * words + word];
    }
    return row;
  }

  void clear() {
    size = 0;
  }

  void sortAndDropRepeats() {
    sort();
    long[] row = new long[words];
    int sorted = size;
    size = Math.min(1, sorted);
    for (int index = 1; index < sorted; index++) {
      if (bitsShared(size - 1, index) < Long.SIZE * words) {
        add(read(index, row));
      }
    }
  }

  /** For how many leading bits two rows are the same. */
  int bitsShared(int one, int other) {
    for (int word = 0; word < words; word++) {
      long difference = all[one * words + word] ^ all[other * words + word];
      if (difference != 0) {
        return word * Long.SIZE + Long.numberOfLeadingZeros(difference);
      }
    }
    return Long.SIZE * words;
  }

  private void sort() {
    if (words == 1) {
      Arrays.sort(all, 0, size);
      return;
    }
    int[] starts = new int[size];
    Arrays.setAll(starts, index -> index * words);
    IntArrays.mergeSort(starts, (a, b) -> Arrays.compare(all, a, a + words, all, b, b + words));
    long[] sorted = new long[all.length];
    for (int index = 0; index < size; index++) {
      System.arraycopy(all, starts[index], sorted, index * words, words);
    }
    all = sorted;
  }
}
