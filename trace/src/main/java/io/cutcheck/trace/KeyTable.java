package io.cutcheck.trace;

import java.util.Arrays;

/**
 * Numbers the keys of all the maps of a {@link PartialTrace} together, since the maps of one system
 * mostly share theirs.
 */
final class KeyTable {
  private static final JsonString NOTHING = JsonString.of("");

  final StringTable texts = new StringTable();

  private final JsonString digits = new JsonString();

  /** By key, the patch that named it last. */
  private long[] lastPatch = new long[8];

  /** For {@link MapBuilder}: by key, the replay in which it is present, and then its value. */
  long[] contents = new long[2 * 8];

  long replay;

  /** A cache of keys plus one. Log indexes and counters find theirs here without a hash. */
  private int[] byInteger = {};

  private long patch;
  private int firstOfPatch;

  /** The key's number, which is new if it is the table's size before. */
  int numberOf(JsonString text) {
    long word = ByteWords.word(text.bytes, text.from);
    boolean small = text.length < 8 && ByteWords.leadingDigits(word) >= text.length;
    int integer =
        small && text.length > 0 && (byte) word != '0'
            ? (int) ByteWords.decimal(word, text.length)
            : Integer.MAX_VALUE;
    int key = integer < byInteger.length ? byInteger[integer] - 1 : -1;
    return key >= 0 ? key : lookUp(text, integer);
  }

  /** The number of the key that is this integer's text, or -1 if it has to be spelled. */
  int cached(long integer) {
    return integer >= 0 && integer < byInteger.length ? byInteger[(int) integer] - 1 : -1;
  }

  int numberOf(long integer) {
    int small = integer >= 0 && integer < Integer.MAX_VALUE ? (int) integer : Integer.MAX_VALUE;
    return lookUp(
        integer < 0 ? JsonString.of(Long.toString(integer)) : digits.spell(NOTHING, integer),
        small);
  }

  private int lookUp(JsonString text, int integer) {
    int key = texts.intern(text);
    if (key == lastPatch.length) {
      lastPatch = Arrays.copyOf(lastPatch, 2 * key);
      contents = Arrays.copyOf(contents, 4 * key);
      byInteger = Arrays.copyOf(byInteger, 16 * key);
    }
    if (integer < byInteger.length) {
      byInteger[integer] = key + 1;
    }
    return key;
  }

  /** Notes a key of a patch. False if the patch has named it already. */
  boolean addToPatch(int key, boolean isFirst) {
    if (isFirst) {
      // Most patches have one key, and so need no look at its entry.
      firstOfPatch = key;
      patch++;
      return true;
    }
    boolean isNew = key != firstOfPatch && lastPatch[key] != patch;
    lastPatch[key] = patch;
    return isNew;
  }
}
