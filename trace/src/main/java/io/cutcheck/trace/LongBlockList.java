package io.cutcheck.trace;

import java.util.ArrayList;
import java.util.List;

/** A list of {@code long}s that grows by blocks, so that nothing is copied until it is complete. */
final class LongBlockList {
  private static final long[] NONE = {};

  private final List<long[]> full = new ArrayList<>(0);
  private long[] block = NONE;
  private int used;
  private int before;

  void add(long value) {
    if (used == block.length) {
      nextBlock();
    }
    block[used++] = value;
  }

  private void nextBlock() {
    full.add(block);
    before += used;
    block = new long[Math.clamp(before / 2, 8, 1 << 11)];
    used = 0;
  }

  int size() {
    return before + used;
  }

  /** Gives up the blocks, so the list can't be used again. */
  long[] drain() {
    return drainInto(NONE);
  }

  /** As {@link #drain}, but into the start of an array that is at hand, if that is long enough. */
  long[] drainInto(long[] spare) {
    long[] all =
        spare.length >= size() ? spare : new long[size() + (spare.length > 0 ? size() / 8 : 0)];
    int at = 0;
    for (long[] each : full) {
      System.arraycopy(each, 0, all, at, each.length);
      at += each.length;
    }
    System.arraycopy(block, 0, all, at, used);
    full.clear();
    block = null;
    return all;
  }

  /** Adds two ints as one long. */
  void add(int high, int low) {
    add((long) high << 32 | low & 0xffffffffL);
  }

  /** As {@link #drain}, for pairs of ints, into arrays of the list's size. */
  void drainPairs(int[] highs, long[] lows) {
    int at = 0;
    for (long[] each : full) {
      split(each, each.length, highs, lows, at);
      at += each.length;
    }
    split(block, used, highs, lows, at);
    full.clear();
    block = null;
  }

  private static void split(long[] pairs, int count, int[] highs, long[] lows, int at) {
    for (int i = 0; i < count; i++) {
      highs[at + i] = (int) (pairs[i] >>> 32);
      lows[at + i] = (int) pairs[i];
    }
  }
}
