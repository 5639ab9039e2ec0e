package io.cutcheck.view.summary;

import io.cutcheck.trace.Strings;
import io.cutcheck.trace.ValueType;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * The values that a variable, a field or a map's keys take.
 *
 * @param least for integers and booleans, where false is 0 and true 1; so is {@code greatest}
 * @param distinct for strings, how many there are
 * @param commonest for strings, the first few by how often they occur
 */
public record ValueRange(
    ValueType type, long least, long greatest, int distinct, List<String> commonest) {
  private static final int MOST_LISTED = 50;

  /** Of the values at those indexes below the count that pass the filter; there must be one. */
  static ValueRange of(
      ValueType type, Strings strings, int count, IntPredicate filter, IntToLongFunction values) {
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    var occurrences = new Long2IntOpenHashMap();
    for (int index = 0; index < count; index++) {
      if (filter.test(index)) {
        long value = values.applyAsLong(index);
        least = Math.min(least, value);
        greatest = Math.max(greatest, value);
        if (type == ValueType.STRING) {
          occurrences.addTo(value, 1);
        }
      }
    }
    if (type != ValueType.STRING) {
      return new ValueRange(type, least, greatest, 0, List.of());
    }
    var codes = new ArrayList<>(occurrences.keySet());
    codes.sort(
        Comparator.<Long>comparingInt(code -> -occurrences.get((long) code))
            .thenComparing(Comparator.naturalOrder()));
    List<String> commonest = codes.stream().limit(MOST_LISTED).map(strings::get).toList();
    return new ValueRange(type, 0, 0, codes.size(), commonest);
  }
}
