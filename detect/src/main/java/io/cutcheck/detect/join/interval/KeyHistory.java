package io.cutcheck.detect.join.interval;

import io.cutcheck.trace.MapVariable;

/**
 * The changes that one process makes to one key of a map: a stretch of slots in the map's index by
 * key. All nodes that read the same entry share one, so it is looked up once.
 */
public final class KeyHistory {
  private final MapVariable map;
  private final boolean keyIsText;
  private long keyValue;
  private int key = Integer.MIN_VALUE;
  private int process = -1;
  private int firstSlot;
  private int endSlot;

  /** Where among its key's slots the last history began; the next is often near there. */
  private int lastOffset;

  public KeyHistory(MapVariable map, boolean keyIsText) {
    this.map = map;
    this.keyIsText = keyIsText;
  }

  public MapVariable map() {
    return map;
  }

  /** The key with this integer or text code, or a negative number if the map never has it. */
  public int keyOf(long value) {
    if (value != keyValue || key == Integer.MIN_VALUE) {
      keyValue = value;
      key = keyIsText ? map.keyOfCode(value) : map.keyOfInteger(value);
      process = -1;
    }
    return key;
  }

  public void seek(int newProcess, long value) {
    keyOf(value);
    if (newProcess != process) {
      process = newProcess;
      int start = key < 0 ? 0 : map.firstOfKey(key);
      int end = key < 0 ? 0 : map.firstOfKey(key + 1);
      firstSlot = firstSlotFrom(map, start, end, map.first(process), start + lastOffset);
      endSlot = firstSlotFrom(map, firstSlot, end, map.first(process + 1), firstSlot + 1);
      lastOffset = firstSlot - start;
    }
  }

  /**
   * Among these slots of one key, the first with this change or a later one: a galloping search.
   */
  public static int firstSlotFrom(
      MapVariable map, int fromSlot, int toSlot, int change, int guess) {
    int low = fromSlot;
    int high = toSlot;
    int probe = Math.min(guess, high - 1);
    for (int stride = 1; low < high; stride = Math.min(2 * stride, high - low)) {
      if (map.changeAt(probe) < change) {
        low = probe + 1;
        probe += stride;
      } else {
        high = probe;
        probe -= stride;
      }
      probe = probe < low || probe >= high ? (low + high) >>> 1 : probe;
    }
    return low;
  }

  public int firstSlot() {
    return firstSlot;
  }

  public int endSlot() {
    return endSlot;
  }

  public int stateOf(int slot) {
    return map.state(map.changeAt(slot));
  }

  /** The slot that is in force in the state, which is {@code firstSlot() - 1} before the first. */
  public int slotAt(int state) {
    int low = firstSlot;
    int high = endSlot;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (stateOf(middle) <= state) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }
}
