package io.cutcheck.trace;

import java.util.ArrayList;
import java.util.List;

/** A list of {@code long}s that grows by blocks, so that nothing is copied until it is complete. */
final class LongBlocks {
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
    block = new long[Math.clamp(before / 2, 8, 1 << 13)];
    used = 0;
  }

  int size() {
    return before + used;
  }

  /** Gives up the blocks, so the list can't be used again. */
  long[] drain() {
    long[] all = new long[size()];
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
}
