package io.cutcheck.log.columns;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** The texts of one block, numbered from 0. Those that are interned get one number each. */
final class BlockTexts {
  private final ByteSink all = new ByteSink();

  /** No output depends on it. */
  private final long seed = ThreadLocalRandom.current().nextLong();

  private int[] starts = new int[64];
  private int count;

  /** Open addressing. A slot has a hash in its upper half, and a number plus 1 in its lower. */
  private long[] slots = new long[64];

  private int interned;

  int count() {
    return count;
  }

  int byteCount() {
    return all.length;
  }

  int length(int text) {
    return starts[text + 1] - starts[text];
  }

  void copy(int text, ByteSink to) {
    to.add(all.bytes, starts[text], starts[text + 1]);
  }

  /** Gives a new number, which saves the search for a text that is unlikely to come again. */
  int append(byte[] bytes, int from, int to) {
    all.add(bytes, from, to);
    if (count + 2 > starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
    }
    starts[count + 1] = all.length;
    return count++;
  }

  int intern(byte[] bytes, int from, int to) {
    long mixed = seed;
    for (int i = from; i < to; i++) {
      mixed = (mixed ^ mixed >>> 32 ^ bytes[i]) * 0x9E3779B97F4A7C15L;
    }
    int hash = (int) (mixed >>> 32);
    int slot = hash & slots.length - 1;
    while (slots[slot] != 0) {
      int text = (int) slots[slot] - 1;
      if ((int) (slots[slot] >>> 32) == hash
          && Arrays.equals(all.bytes, starts[text], starts[text + 1], bytes, from, to)) {
        return text;
      }
      slot = slot + 1 & slots.length - 1;
    }
    int text = append(bytes, from, to);
    slots[slot] = (long) hash << 32 | text + 1;
    if (2 * ++interned > slots.length) {
      grow();
    }
    return text;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    for (long entry : old) {
      if (entry != 0) {
        int slot = (int) (entry >>> 32) & slots.length - 1;
        while (slots[slot] != 0) {
          slot = slot + 1 & slots.length - 1;
        }
        slots[slot] = entry;
      }
    }
  }

  void clear() {
    all.length = 0;
    count = 0;
    interned = 0;
    Arrays.fill(slots, 0);
  }
}
