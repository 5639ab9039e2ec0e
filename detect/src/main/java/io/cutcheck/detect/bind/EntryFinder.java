package io.cutcheck.detect.bind;

import io.cutcheck.detect.join.column.EntryIndex;
import io.cutcheck.detect.join.column.RunIndexes;
import io.cutcheck.trace.MapVariable;

/**
 * Finds a process's changes to a key in one map's {@link EntryIndex}. Each such search would wait
 * for memory several times, so a loop over keys first has it fetch a block of them side by side.
 */
final class EntryFinder {
  static final int BLOCK = 64;

  private static final int GUESSES = 1 << 10;
  private static final int FEW_CHANGES = 4;

  /** A key with no more slots is fetched whole, since its other holders may be read too. */
  private static final int FEW_SLOTS = 32;

  final MapVariable map;
  final EntryIndex index;
  final int[] origins;

  /** By the low bits of a key, the slot that was last fetched for it. */
  private final int[] guesses = new int[GUESSES];

  private final int[] slots = new int[BLOCK];
  private final int[] lengths = new int[BLOCK];
  private final int[] positions = new int[BLOCK];

  /** Never read. Writing it keeps the compiler from dropping the fetches. */
  private final long[] fetched = new long[BLOCK];

  EntryFinder(MapVariable map, RunIndexes indexes) {
    this.map = map;
    this.index = indexes.entriesOf(map);
    this.origins = indexes.origins();
  }

  /** The first slot of the key's changes that is not before this state of this process. */
  int firstSlot(int key, int process, int state) {
    return index.slotAt(
            origins[process] + state - 1,
            index.firstOfKey(key),
            index.firstOfKey(key + 1),
            guesses[key & GUESSES - 1])
        + 1;
  }

  /** The slot after the process's changes to the key, from the first of those. */
  int endSlot(int key, int process, int first) {
    int end = index.firstOfKey(key + 1);
    for (int slot = first; slot < first + FEW_CHANGES; slot++) {
      if (slot == end || index.steps().start(slot) >= origins[process + 1]) {
        return slot;
      }
    }
    return index.slotAt(origins[process + 1] - 1, first, end, -1) + 1;
  }

  /** Up to a block of keys, none of them negative. */
  void fetch(int[] keys, int count, int process) {
    for (int i = 0; i < count; i++) {
      slots[i] = index.firstOfKey(keys[i]);
      lengths[i] = index.firstOfKey(keys[i] + 1) - slots[i];
      positions[i] = origins[process] - 1;
    }
    index.passPositions(slots, lengths, positions, count);
    for (int i = 0; i < count; i++) {
      int first = index.firstOfKey(keys[i]);
      int last = index.firstOfKey(keys[i] + 1) - 1;
      int own = Math.min(slots[i], last);
      guesses[keys[i] & GUESSES - 1] = own;
      fetched[i] =
          index.steps().value(own)
              + (last - first < FEW_SLOTS ? contentOf(first) + contentOf(last) : 0);
    }
  }

  private long contentOf(int slot) {
    return index.steps().value(slot) + index.steps().start(slot) + index.process(slot);
  }
}
