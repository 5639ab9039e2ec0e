package io.cutcheck.detect.join.column;

import io.cutcheck.detect.order.Galloping;
import io.cutcheck.detect.order.RankedBitSet;
import io.cutcheck.trace.MapVariable;

/**
 * The changes of one map, sorted by key and then by position, as in a {@link StepColumn}. So one
 * process's history of one key is a stretch of neighbouring <em>slots</em>.
 */
public final class EntryIndex {
  private final int[] firstOfKey;
  private final int[] positions;
  private final Steps steps;
  private final char[] processes;
  private final RankedBitSet removalBits;
  private final RankedBitSet.Numbering removals;

  EntryIndex(MapVariable map, int[] origins) {
    int size = map.changeCount();
    firstOfKey = new int[map.keyCount() + 2];
    for (int change = 0; change < size; change++) {
      firstOfKey[map.key(change) + 2]++;
    }
    for (int key = 2; key < firstOfKey.length; key++) {
      firstOfKey[key] += firstOfKey[key - 1];
    }
    positions = new int[size];
    long[] values = new long[size];
    processes = new char[size];
    removalBits = new RankedBitSet(size);
    for (int process = 0; process + 1 < origins.length; process++) {
      for (int change = map.first(process); change < map.first(process + 1); change++) {
        int slot = firstOfKey[map.key(change) + 1]++;
        positions[slot] = origins[process] + map.state(change);
        values[slot] = map.value(change);
        processes[slot] = (char) process;
        if (map.isRemoval(change)) {
          removalBits.add(slot);
        }
      }
    }
    steps = new Steps(positions, values, size);
    removals = removalBits.numbering();
  }

  /** A step for each slot. A removal has the value 0. */
  public Steps steps() {
    return steps;
  }

  /** The key's first slot; the key count gives the total. */
  public int firstOfKey(int key) {
    return firstOfKey[key];
  }

  /**
   * Finds the slots of many keys, of which a negative one has none. These reads don't wait for each
   * other, so the processor overlaps their misses of the cache.
   */
  public void findSlots(long[] keys, int count, int[] starts, int[] ends) {
    for (int i = 0; i < count; i++) {
      int key = (int) keys[i];
      starts[i] = firstOfKey[key < 0 ? 0 : key];
      ends[i] = firstOfKey[key < 0 ? 0 : key + 1];
    }
  }

  public int process(int slot) {
    return processes[slot];
  }

  public boolean isRemoval(int slot) {
    return removalBits.bit(slot) != 0;
  }

  /** Whether any slot from the first to the last is a removal. */
  public boolean hasRemoval(int first, int last) {
    return isRemoval(first) || first < last && removals.floor(first) != removals.floor(last);
  }

  /**
   * Of the slots from one up to another, the last that starts at or before the position; if there
   * is none, the one before them. It gallops from a guess, since a join moves through time.
   */
  public int slotAt(int position, int fromSlot, int endSlot, int guess) {
    return Galloping.firstAbove(positions, position, fromSlot, endSlot, guess) - 1;
  }

  /**
   * Moves each slot past those of the next so many that start at or before its position. The
   * searches go in step, so that their misses of the cache overlap. No length may be 0.
   */
  public void passPositions(int[] slots, int[] lengths, int[] wanted, int count) {
    int longest = 0;
    for (int i = 0; i < count; i++) {
      longest = Math.max(longest, lengths[i]);
    }
    for (; longest > 1; longest -= longest >> 1) {
      for (int i = 0; i < count; i++) {
        int half = lengths[i] >> 1;
        slots[i] += half & ~(wanted[i] - positions[slots[i] + half] >> 31);
        lengths[i] -= half;
      }
    }
    for (int i = 0; i < count; i++) {
      slots[i] += ~(wanted[i] - positions[slots[i]]) >>> 31;
    }
  }
}
