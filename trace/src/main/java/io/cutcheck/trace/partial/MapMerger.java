package io.cutcheck.trace.partial;

import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Strings;
import io.cutcheck.trace.Variable;
import io.cutcheck.trace.text.JsonString;
import io.cutcheck.trace.text.KeyTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Joins the pieces that the partial traces hold of each map. Several threads may use it. */
public final class MapMerger {
  private final List<PartialTrace> parts;
  private final Strings strings;

  /** The first part's table becomes the run's. */
  private final KeyTable all;

  /** For each later part, the run's number for each of the part's keys. */
  private final int[][] keyNumbers;

  /** Arrays of zeros, one for each key. A run may have many small maps, so they are used again. */
  private final Queue<int[]> spareTables = new ConcurrentLinkedQueue<>();

  public MapMerger(List<PartialTrace> parts, Strings strings) {
    this.parts = parts;
    this.strings = strings;
    all = parts.getFirst().keys;
    keyNumbers = parts.stream().skip(1).map(part -> all.numbersOf(part.keys)).toArray(int[][]::new);
  }

  /** The values have been merged as if they were a variable's. The keys get their codes later. */
  public MapVariable merge(List<MapBuilder> pieces, Variable values) {
    int[] changedKeys = new int[values.size()];
    var owners = new BitSet();
    int first = 0;
    for (MapBuilder piece : pieces) {
      int end = piece.copyKeys(changedKeys, first);
      int part = parts.indexOf(piece.values.part);
      for (int i = first; part > 0 && i < end; i++) {
        int removal = changedKeys[i] >> 31;
        changedKeys[i] = keyNumbers[part - 1][changedKeys[i] ^ removal] ^ removal;
      }
      first = end;
      owners.or(piece.owners);
    }
    int[] keyOf = spareTables.poll() instanceof int[] spare ? spare : new int[all.size()];
    int[] numbers = new int[Math.min(changedKeys.length, all.size()) + 1];
    long[] codes = new long[renumber(changedKeys, keyOf, numbers)];
    long[] integers = new long[codes.length];
    var texts = new BitSet();
    for (int key = 0; key < codes.length; key++) {
      int number = numbers[key];
      codes[key] = number;
      if (all.isInteger(number)) {
        integers[key] = all.integer(number);
      } else {
        texts.set(key);
      }
      keyOf[number] = 0;
    }
    spareTables.add(keyOf);
    var keys = new MapVariable.Keys(codes, integers, texts);
    return new MapVariable(values, changedKeys, keys, strings, owners);
  }

  /**
   * Numbers a map's keys as they first occur, and returns how many there are. Whether a key is new
   * can't be predicted, so there is no branch on it.
   *
   * @param numbers gets the run's number for each
   */
  private static int renumber(int[] changedKeys, int[] keyOf, int[] numbers) {
    int count = 0;
    for (int i = 0; i < changedKeys.length; i++) {
      int removal = changedKeys[i] >> 31;
      int number = changedKeys[i] ^ removal;
      int isNew = keyOf[number] - 1 >>> 31;
      numbers[count] = number;
      count += isNew;
      int key = keyOf[number] | count & -isNew;
      keyOf[number] = key;
      changedKeys[i] = key - 1 ^ removal;
    }
    return count;
  }

  /** Adds the keys to the run's strings, map by map, and gives the maps their codes. */
  public void codeKeys(Collection<MapVariable> maps) {
    int[] codes = new int[all.size()];
    Arrays.fill(codes, Strings.ABSENT);
    var text = new JsonString();
    for (int code = 0; code < strings.table.size() && !maps.isEmpty(); code++) {
      OptionalLong integer = strings.table.view(code, text).integer();
      if (integer.isPresent() && all.find(integer.getAsLong()) != KeyTable.ABSENT) {
        codes[all.find(integer.getAsLong())] = code;
      }
    }
    for (MapVariable map : maps) {
      map.keys().notIntegers().stream()
          .map(key -> (int) map.keyCode(key))
          .filter(number -> codes[number] == Strings.ABSENT)
          .forEach(number -> codes[number] = strings.table.intern(all.text(number, text)));
    }
    var integers = new LongArrayList(all.size());
    for (MapVariable map : maps) {
      long[] keys = map.keys().codes();
      for (int key = 0; key < keys.length; key++) {
        int number = (int) keys[key];
        if (codes[number] == Strings.ABSENT) {
          codes[number] = strings.table.size() + integers.size();
          integers.add(all.integer(number));
        }
        keys[key] = codes[number];
      }
    }
    strings.integers = integers.toLongArray();
  }
}
