package io.cutcheck.detect.join.column;

import io.cutcheck.detect.order.RankedBitSet;
import io.cutcheck.trace.Field;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Optional;

/** A bitmap index: for each value of a field that has few, the messages that carry it. */
public final class FieldIndex {
  private static final int MOST_VALUES = 64;

  private final int messageCount;
  private final Long2ObjectOpenHashMap<RankedBitSet> byValue = new Long2ObjectOpenHashMap<>();

  private FieldIndex(int messageCount) {
    this.messageCount = messageCount;
  }

  /** Nothing if the field has too many values. */
  static Optional<FieldIndex> of(Field field, int messageCount) {
    FieldIndex index = new FieldIndex(messageCount);
    boolean isOnAll = field.size() == messageCount;
    for (int entry = 0; entry < field.size(); entry++) {
      RankedBitSet carriers = index.byValue.get(field.value(entry));
      if (carriers == null) {
        if (index.byValue.size() == MOST_VALUES) {
          return Optional.empty();
        }
        carriers = new RankedBitSet(messageCount);
        index.byValue.put(field.value(entry), carriers);
      }
      carriers.add(isOnAll ? entry : field.message(entry));
    }
    return Optional.of(index);
  }

  /** The messages that carry one of the values. */
  public RankedBitSet carriersOf(long[] values) {
    RankedBitSet carriers = new RankedBitSet(messageCount);
    for (long value : values) {
      if (byValue.containsKey(value)) {
        carriers.addAll(byValue.get(value));
      }
    }
    return carriers;
  }
}
