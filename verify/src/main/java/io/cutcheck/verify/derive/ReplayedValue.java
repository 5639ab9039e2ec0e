package io.cutcheck.verify.derive;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.function.Supplier;

/**
 * A plain variable or a map of one process, before and after the event that is being replayed. A
 * key is an integer, or a string's code.
 */
final class ReplayedValue {
  final boolean isText;
  final boolean hasTextKeys;
  long before;
  long after;
  Long2LongMap entriesBefore = new Long2LongLinkedOpenHashMap();

  /** Kept only once it has been asked for. */
  private Long2LongMap entriesAfter;

  /** The event's changes to the map, in order. */
  private final LongArrayList keys = new LongArrayList();

  private final LongArrayList values = new LongArrayList();
  private final BitSet removals = new BitSet();

  ReplayedValue(boolean isText, boolean hasTextKeys) {
    this.isText = isText;
    this.hasTextKeys = hasTextKeys;
  }

  Supplier<Long2LongMap> entries(boolean isPrevious) {
    if (isPrevious) {
      return () -> entriesBefore;
    }
    entriesAfter = new Long2LongLinkedOpenHashMap();
    return () -> entriesAfter;
  }

  void reset(long initial) {
    before = initial;
    after = initial;
    entriesBefore = new Long2LongLinkedOpenHashMap();
    entriesAfter = entriesAfter == null ? null : new Long2LongLinkedOpenHashMap();
  }

  void change(long key, long value, boolean isRemoval) {
    if (isRemoval) {
      removals.set(keys.size());
    }
    keys.add(key);
    values.add(value);
    if (entriesAfter != null) {
      apply(keys.size() - 1, entriesAfter);
    }
  }

  private void apply(int change, Long2LongMap entries) {
    if (removals.get(change)) {
      entries.remove(keys.getLong(change));
    } else {
      entries.put(keys.getLong(change), values.getLong(change));
    }
  }

  /** Makes the state after the event the one before the next. */
  void moveOn() {
    before = after;
    if (!keys.isEmpty()) {
      for (int change = 0; change < keys.size(); change++) {
        apply(change, entriesBefore);
      }
      keys.clear();
      values.clear();
      removals.clear();
    }
  }
}
