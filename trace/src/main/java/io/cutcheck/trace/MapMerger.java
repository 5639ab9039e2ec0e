package io.cutcheck.trace;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Joins the pieces that the partial traces hold of each map. Several threads may use it. */
final class MapMerger {
  private final List<PartialTrace> parts;
  private final Strings strings;

  /** By part, the run's number for each of the part's keys. */
  private final int[][] keyNumbers;

  // By the run's number for a key.
  private final StringTable keyTexts;
  private final long[] integers;
  private final BitSet notIntegers = new BitSet();

  /** Arrays of zeros, one for each key. A run may have many small maps, so they are used again. */
  private final Queue<int[]> spareTables = new ConcurrentLinkedQueue<>();

  MapMerger(List<PartialTrace> parts, Strings strings) {
    this.parts = parts;
    this.strings = strings;
    KeyTable all = parts.getFirst().keys;
    keyNumbers =
        parts.stream().map(part -> part.keys.texts.map(all::numberOf)).toArray(int[][]::new);
    keyTexts = all.texts;
    integers = new long[keyTexts.size()];
    for (int key = 0; key < integers.length; key++) {
      OptionalLong integer = all.texts.integer(key);
      integers[key] = integer.orElse(0);
      notIntegers.set(key, integer.isEmpty());
    }
  }

  /** The values have been merged as if they were a variable's. The keys get their codes later. */
  MapVariable merge(List<MapBuilder> pieces, Variable values) {
    int[] keyOf = spareTables.poll() instanceof int[] spare ? spare : new int[integers.length];
    int[] changedKeys = new int[values.size()];
    var keys = new IntArrayList();
    var owners = new BitSet();
    int first = 0;
    for (MapBuilder piece : pieces) {
      int[] numbers = keyNumbers[parts.indexOf(piece.keys.part)];
      piece.keys.read(
          first,
          0,
          (index, _, batch, count) -> {
            for (int i = 0; i < count; i++) {
              int removal = (int) (batch[i] >> 31);
              int number = numbers[(int) batch[i] ^ removal];
              if (keyOf[number] == 0) {
                keys.add(number);
                keyOf[number] = keys.size();
              }
              changedKeys[index + i] = keyOf[number] - 1 ^ removal;
            }
          });
      first += piece.keys.size();
      owners.or(piece.owners);
    }
    long[] keyCodes = new long[keys.size()];
    long[] keyIntegers = new long[keys.size()];
    var texts = new BitSet();
    for (int key = 0; key < keyCodes.length; key++) {
      int number = keys.getInt(key);
      keyCodes[key] = number;
      keyIntegers[key] = integers[number];
      if (notIntegers.get(number)) {
        texts.set(key);
      }
      keyOf[number] = 0;
    }
    spareTables.add(keyOf);
    var mapKeys = new MapVariable.Keys(keyCodes, keyIntegers, texts);
    return new MapVariable(values, changedKeys, mapKeys, strings, owners);
  }

  /** Adds the keys' texts to the run's strings, map by map, and gives the maps their codes. */
  void codeKeys(Collection<MapVariable> maps) {
    int[] codes = new int[integers.length];
    var text = new JsonString();
    for (MapVariable map : maps) {
      long[] keys = map.keyCodes();
      for (int key = 0; key < keys.length; key++) {
        int number = (int) keys[key];
        if (codes[number] == 0) {
          codes[number] = strings.table.intern(keyTexts.view(number, text));
        }
        keys[key] = codes[number];
      }
    }
  }
}
