package io.cutcheck.maxsat;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.stream.IntStream;

/** The members that can be true, by their places in the objective, and which exclude each other. */
final class ExclusionGraph {
  /** Those with the fewest neighbours first. */
  final int[] places;

  final long[] weights;

  /** By place, a set of bits. It is symmetric, and has only places that can be true. */
  final long[][] excluded;

  private final int[][] neighbours;
  private int roomForNeighbours = 1 << 23;

  /** Takes the exclusions over. */
  ExclusionGraph(Exclusions exclusions, long[] weights) {
    this.weights = weights;
    excluded = exclusions.excluded();
    neighbours = new int[excluded.length][];
    long[] impossible = exclusions.impossible();
    long[] block = new long[Long.SIZE];
    for (int row = 0; row < impossible.length; row++) {
      for (int column = 0; column < impossible.length; column++) {
        mirror(row, column, block);
      }
    }
    places = IntStream.range(0, excluded.length).filter(it -> !has(impossible, it)).toArray();
    int[] degree = new int[excluded.length];
    for (int place : places) {
      excluded[place][place / Long.SIZE] &= ~(1L << place);
      for (int word = 0; word < impossible.length; word++) {
        excluded[place][word] &= ~impossible[word];
        degree[place] += Long.bitCount(excluded[place][word]);
      }
    }
    IntArrays.mergeSort(places, (a, b) -> Integer.compare(degree[a], degree[b]));
  }

  static boolean has(long[] bits, int place) {
    return (bits[place >>> 6] >>> place & 1) != 0;
  }

  /** What it took to make. */
  long visits() {
    return 12L * excluded.length * Math.ceilDiv(excluded.length, Long.SIZE);
  }

  int[] neighboursOf(int place) {
    if (neighbours[place] != null) {
      return neighbours[place];
    }
    int size = 0;
    for (long word : excluded[place]) {
      size += Long.bitCount(word);
    }
    int[] listed = new int[size];
    for (int word = 0, at = 0; at < size; word++) {
      for (long rest = excluded[place][word]; rest != 0; rest &= rest - 1) {
        listed[at++] = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
      }
    }
    if (size <= roomForNeighbours) {
      roomForNeighbours -= size;
      neighbours[place] = listed;
    }
    return listed;
  }

  /** Adds the transpose of one square of bits to the square opposite (Warren 2012, 7-3). */
  private void mirror(int row, int column, long[] block) {
    for (int at = 0; at < Long.SIZE; at++) {
      block[at] =
          row * Long.SIZE + at < excluded.length ? excluded[row * Long.SIZE + at][column] : 0;
    }
    long mask = 0xFFFFFFFFL;
    for (int half = Long.SIZE / 2; half > 0; half >>= 1, mask ^= mask << half) {
      for (int at = 0; at < Long.SIZE; at = (at + half + 1) & ~half) {
        long swapped = (block[at] >>> half ^ block[at + half]) & mask;
        block[at] ^= swapped << half;
        block[at + half] ^= swapped;
      }
    }
    for (int at = 0; at < Math.min(Long.SIZE, excluded.length - column * Long.SIZE); at++) {
      excluded[column * Long.SIZE + at][row] |= block[at];
    }
  }
}
