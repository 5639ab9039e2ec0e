package io.cutcheck.detect.join.column;

import io.cutcheck.detect.order.RankedBitSet;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.Labels;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Optional;

/** For each value of a field or a label that has few, the messages or the events that have it. */
public final class BitmapIndex {
  private static final int MOST_VALUES = 64;
  private static final int RECENT = 1 << 10;

  private final int limit;
  private final Long2ObjectOpenHashMap<RankedBitSet> byValue = new Long2ObjectOpenHashMap<>();

  // By their low bits, values that were met and their sets. This spares nearly all hashing.
  private final long[] recentValues = new long[RECENT];
  private final RankedBitSet[] recentSets = new RankedBitSet[RECENT];

  private BitmapIndex(int limit) {
    this.limit = limit;
    recentValues[0] = 1; // as in all other places, a value that belongs elsewhere
  }

  /** Of messages. Nothing if the field has too many values. */
  static Optional<BitmapIndex> of(Field field, int messageCount) {
    BitmapIndex index = new BitmapIndex(messageCount);
    boolean isOnAll = field.size() == messageCount;
    for (int entry = 0; entry < field.size(); entry++) {
      if (!index.add(field.value(entry), isOnAll ? entry : field.message(entry))) {
        return Optional.empty();
      }
    }
    return Optional.of(index);
  }

  /** Of events. Nothing if there are too many labels. */
  static Optional<BitmapIndex> of(Labels labels, int eventCount) {
    BitmapIndex index = new BitmapIndex(eventCount);
    for (int event = 0; event < eventCount; event++) {
      if (!index.add(labels.codeOf(event), event)) {
        return Optional.empty();
      }
    }
    return Optional.of(index);
  }

  /** Those that have one of the values. */
  public RankedBitSet carriersOf(long[] values) {
    RankedBitSet carriers = new RankedBitSet(limit);
    for (long value : values) {
      if (byValue.containsKey(value)) {
        carriers.addAll(byValue.get(value));
      }
    }
    return carriers;
  }

  /** False if that is one value too many. */
  private boolean add(long value, int carrier) {
    int place = (int) value & RECENT - 1;
    boolean fits = recentValues[place] == value || meet(value, place);
    recentSets[place].add(carrier);
    return fits;
  }

  private boolean meet(long value, int place) {
    recentValues[place] = value;
    recentSets[place] = byValue.computeIfAbsent(value, _ -> new RankedBitSet(limit));
    return byValue.size() <= MOST_VALUES;
  }
}
