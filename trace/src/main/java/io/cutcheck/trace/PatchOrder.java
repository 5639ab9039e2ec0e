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
    IntComparator byKey = byKey(map);
    boolean areIntegers = map.keys().notIntegers().isEmpty();
    for (int process = 0; process < processes; process++) {
      int first = map.first(process);
      int end = map.first(process + 1);
      for (int at = first + 1; at < end; at++) {
        // Most patches are in order, and one branch on both conditions is then easy to foresee.
        boolean mayDescend =
            !areIntegers || map.keyInteger(map.key(at - 1)) > map.keyInteger(map.key(at));
        if (mayDescend & map.state(at - 1) == map.state(at)) {
          int from = at - 1;
          while (from > first && map.state(from - 1) == map.state(at)) {
            from--;
          }
          while (at + 1 < end && map.state(at + 1) == map.state(at)) {
            at++;
          }
          IntArrays.quickSort(order, from, at + 1, byKey);
        }
      }
    }
    return order;
  }

  private static IntComparator byKey(MapVariable map) {
    BitSet texts = map.keys().notIntegers();
    if (texts.isEmpty()) {
      return (one, other) ->
          Long.compare(map.keyInteger(map.key(one)), map.keyInteger(map.key(other)));
    }
    return (one, other) -> {
      int key = map.key(one);
      int otherKey = map.key(other);
      if (texts.get(key) != texts.get(otherKey)) {
        return texts.get(key) ? 1 : -1;
      }
      return texts.get(key)
          ? map.keyText(key).compareTo(map.keyText(otherKey))
          : Long.compare(map.keyInteger(key), map.keyInteger(otherKey));
    };
  }
}
