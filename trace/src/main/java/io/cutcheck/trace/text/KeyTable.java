package io.cutcheck.trace.text;

import io.cutcheck.trace.partial.MapBuilder;
import io.cutcheck.trace.partial.PartialTrace;
import io.cutcheck.trace.primitives.ByteWords;
import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalLong;

/**
 * Numbers the keys of all the maps of a {@link PartialTrace} together, since the maps of one system
 * mostly share theirs. A key that is the plain decimal text of an integer is kept as that integer.
 */
public final class KeyTable {
  public static final int ABSENT = -1;

  private static final int DIRECT_SLOTS_A_KEY = 32;
  private static final int MOST_DIRECT_SLOTS = 1 << 26;

  /** For {@link MapBuilder}: by key, the replay in which it is present, and then its value. */
  public long[] contents = new long[2 * 8];

  public long replay;

  /** By key, its integer, or else its number among the texts. */
  private long[] spellings = new long[8];

  private final BitSet isText = new BitSet();
  private final StringTable texts = new StringTable();

  // These hold keys plus one. Log indexes and counters find theirs without a hash.
  private int[] byText = new int[8];
  private int[] direct = new int[DIRECT_SLOTS_A_KEY * 8];

  /** Two words for each slot, so that a probe misses the cache once: key plus one, and integer. */
  private long[] hashed = new long[2 * 16];

  /** By key, the patch that named it last. */
  private long[] lastPatch = new long[8];

  private int size;
  private int hashedCount;
  private long patch;
  private int firstOfPatch;

  public int size() {
    return size;
  }

  public boolean isInteger(int key) {
    return !isText.get(key);
  }

  public long integer(int key) {
    return spellings[key];
  }

  /** Points the given string at a key that is no integer, and returns it. */
  public JsonString text(int key, JsonString into) {
    return texts.view((int) spellings[key], into);
  }

  /** The key's number, which is new if it is the table's size before. */
  public int numberOf(JsonString text) {
    long word = ByteWords.word(text.bytes, text.from);
    boolean small = text.length < 8 && ByteWords.leadingDigits(word) >= text.length;
    return small && text.length > 0 && (byte) word != '0'
        ? numberOf(ByteWords.decimal(word, text.length))
        : numberOfAny(text);
  }

  private int numberOfAny(JsonString text) {
    OptionalLong integer = text.integer();
    if (integer.isPresent()) {
      return numberOf(integer.getAsLong());
    }
    int number = texts.intern(text);
    if (number == byText.length) {
      byText = Arrays.copyOf(byText, 2 * number);
    }
    if (byText[number] == 0) {
      isText.set(size);
      byText[number] = add(number) + 1;
    }
    return byText[number] - 1;
  }

  public int numberOf(long integer) {
    int key = find(integer);
    return key != ABSENT ? key : addInteger(integer);
  }

  public int find(long integer) {
    return (integer >= 0 && integer < direct.length
            ? direct[(int) integer]
            : (int) hashed[slotOf(integer)])
        - 1;
  }

  /** The number here of each key of the other table. Those that are new are added. */
  public int[] numbersOf(KeyTable other) {
    int[] numbers = new int[other.size];
    var text = new JsonString();
    for (int key = 0; key < numbers.length; key++) {
      numbers[key] =
          other.isInteger(key) ? numberOf(other.integer(key)) : numberOf(other.text(key, text));
    }
    return numbers;
  }

  private int addInteger(long integer) {
    int key = add(integer);
    long most = Math.min((long) DIRECT_SLOTS_A_KEY * size, MOST_DIRECT_SLOTS);
    if (integer >= direct.length && integer < most / 2) {
      rehash(2 * (int) integer, hashed.length);
    } else if (4 * hashedCount >= hashed.length) {
      rehash(direct.length, 2 * hashed.length);
    } else {
      place(key);
    }
    return key;
  }

  private int add(long spelling) {
    if (size == spellings.length) {
      spellings = Arrays.copyOf(spellings, 2 * size);
      lastPatch = Arrays.copyOf(lastPatch, 2 * size);
      contents = Arrays.copyOf(contents, 4 * size);
    }
    spellings[size] = spelling;
    return size++;
  }

  private void rehash(int directSlots, int hashedWords) {
    direct = directSlots == direct.length ? direct : new int[directSlots];
    hashed = new long[hashedWords];
    hashedCount = 0;
    for (int key = isText.nextClearBit(0); key < size; key = isText.nextClearBit(key + 1)) {
      place(key);
    }
  }

  private void place(int key) {
    long integer = spellings[key];
    if (integer >= 0 && integer < direct.length) {
      direct[(int) integer] = key + 1;
    } else {
      int slot = slotOf(integer);
      hashed[slot] = key + 1;
      hashed[slot + 1] = integer;
      hashedCount++;
    }
  }

  /** The slot that holds the integer, or the empty one where it belongs. */
  private int slotOf(long integer) {
    int mask = hashed.length - 2;
    int slot = (int) (ByteWords.hash(integer, 0) >>> 32) & mask;
    while (hashed[slot] != 0 && hashed[slot + 1] != integer) {
      slot = slot + 2 & mask;
    }
    return slot;
  }

  /** Notes a key of a patch. False if the patch has named it already. */
  public boolean addToPatch(int key, boolean isFirst) {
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
