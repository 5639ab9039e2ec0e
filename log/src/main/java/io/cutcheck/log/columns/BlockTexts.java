package io.cutcheck.log.columns;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** The texts of one block, numbered from 0. Those that are interned get one number each. */
final class BlockTexts {
  private static final int HEAD_BYTES = 2 * Long.BYTES;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final ByteSink all = new ByteSink();

  /** No output depends on it. */
  private final long seed = ThreadLocalRandom.current().nextLong();

  private int[] starts = new int[64];
  private int count;

  /** Two words for each interned text: its first bytes, which are all of a short one. */
  private long[] heads = new long[128];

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
      heads = Arrays.copyOf(heads, 2 * starts.length);
    }
    starts[count + 1] = all.length;
    return count++;
  }

  int intern(byte[] bytes, int from, int to) {
    long first = word(bytes, from, to);
    long second = word(bytes, from + Long.BYTES, to);
    long mixed = mix(mix(seed + to - from, first), second);
    for (int at = from + HEAD_BYTES; at < to; at += Long.BYTES) {
      mixed = mix(mixed, word(bytes, at, to));
    }
    int hash = (int) (mixed >>> 32);
    int slot = hash & slots.length - 1;
    while (slots[slot] != 0) {
      int text = (int) slots[slot] - 1;
      if ((heads[2 * text] ^ first | heads[2 * text + 1] ^ second | length(text) ^ to - from) == 0
          && (to - from <= HEAD_BYTES
              || Arrays.equals(all.bytes, starts[text], starts[text + 1], bytes, from, to))) {
        return text;
      }
      slot = slot + 1 & slots.length - 1;
    }
    int text = append(bytes, from, to);
    heads[2 * text] = first;
    heads[2 * text + 1] = second;
    slots[slot] = (long) hash << 32 | text + 1;
    if (4 * ++interned > slots.length) {
      grow();
    }
    return text;
  }

  private static long mix(long hash, long word) {
    long mixed = (hash ^ word) * GOLDEN_RATIO;
    return (mixed ^ mixed >>> 32) * GOLDEN_RATIO;
  }

  /** Up to eight bytes from here, and zeros in the place of those after the end. */
  private static long word(byte[] bytes, int at, int end) {
    int size = Math.max(0, Math.min(end - at, Long.BYTES));
    if (at <= bytes.length - Long.BYTES) {
      return (long) ByteSink.WORDS.get(bytes, at) & ~(-1L << 4 * size << 4 * size);
    }
    long word = 0;
    for (int i = 0; i < size; i++) {
      word |= (bytes[at + i] & 0xFFL) << Byte.SIZE * i;
    }
    return word;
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
