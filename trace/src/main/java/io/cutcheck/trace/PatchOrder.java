package io.cutcheck.trace;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import java.util.BitSet;

/** A map's changes in the order that they would have if each patch spelled its keys sorted. */
final class PatchOrder {
  private PatchOrder() {}

  static int[] of(MapVariable map, int processes) {
    int[] order = new int[map.changeCount()];
    Arrays.setAll(order, change -> change);
    BitSet texts = map.keys().notIntegers();
    IntComparator byKey =
        (one, other) -> {
          int key = map.key(one);
          int otherKey = map.key(other);
          if (texts.get(key) != texts.get(otherKey)) {
            return texts.get(key) ? 1 : -1;
          }
          return texts.get(key)
              ? map.keyText(key).compareTo(map.keyText(otherKey))
              : Long.compare(map.keyInteger(key), map.keyInteger(otherKey));
        };
    for (int process = 0; process < processes; process++) {
      int end = map.first(process + 1);
      for (int from = map.first(process), to = from; from < end; from = to) {
        while (to < end && map.state(to) == map.state(from)) {
          to++;
        }
        if (to - from > 1) {
          IntArrays.quickSort(order, from, to, byKey);
        }
      }
    }
    return order;
  }
}
