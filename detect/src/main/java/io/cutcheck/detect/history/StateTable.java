package io.cutcheck.detect.history;

import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenCustomHashMap;
import java.util.ArrayList;
import java.util.List;

/** Numbers the states of a machine that are several values each. */
final class StateTable {
  private static final int WORDS_PER_STATE = 6;
  private static final long MOST_WORDS = 32 << 20;

  private final Object2IntOpenCustomHashMap<long[]> numbers =
      new Object2IntOpenCustomHashMap<>(LongArrays.HASH_STRATEGY);
  private final List<long[]> states = new ArrayList<>();
  private long words;

  /**
   * It may keep the array.
   *
   * @throws SearchTooLarge if there is no room for it
   */
  int numberOf(long[] values) {
    int number = numbers.getOrDefault(values, states.size());
    if (number == states.size()) {
      words += WORDS_PER_STATE + values.length;
      if (words > MOST_WORDS) {
        throw new SearchTooLarge();
      }
      numbers.put(values, number);
      states.add(values);
    }
    return number;
  }

  /** Only read it. */
  long[] get(long state) {
    return states.get((int) state);
  }
}
