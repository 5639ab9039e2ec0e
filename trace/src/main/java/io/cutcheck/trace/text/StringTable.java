package io.cutcheck.trace.text;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.primitives.ByteWords;
import io.cutcheck.trace.primitives.PrefixSums;
import java.util.Arrays;
import java.util.function.ToIntFunction;

/**
 * Interns texts: numbers distinct ones from 0, in the order in which they are added, without making
 * strings.
 */
public final class StringTable {
  public static final int ABSENT = -1;

  private static final int HEAD_BYTES = 15;

  /** Up to here a table is kept very sparse, since a second probe is a mispredicted branch. */
  private static final int SPARSE_SLOTS = 1 << 14;

  private byte[] texts = new byte[2 * ByteWords.SLACK];
  private int[] starts = new int[9];

  /** Two words for each text: its first bytes and its length, which is all of a short one. */
  private long[] heads = new long[16];

  /** Open addressing; a slot holds a number plus one. At most a quarter full, for speed. */
  private int[] slots = new int[256];

  private int size;

  public static StringTable of(Iterable<String> texts) {
    var table = new StringTable();
    for (String text : texts) {
      table.intern(JsonString.of(text));
    }
    return table;
  }

  public int size() {
    return size;
  }

  /** The text's number. It is added if it is absent. */
  public int intern(JsonString text) {
    int number = find(text);
    return number != ABSENT ? number : add(text.bytes, text.from, text.length);
  }

  /** What the function gives for each text, in order. It must add no text to this table. */
  public int[] map(ToIntFunction<JsonString> function) {
    int[] results = new int[size];
    var text = new JsonString();
    for (int number = 0; number < results.length; number++) {
      results[number] = function.applyAsInt(view(number, text));
    }
    return results;
  }

  /** Points the given string at a text, and returns it. */
  public JsonString view(int number, JsonString text) {
    text.bytes = texts;
    text.from = starts[number];
    text.length = starts[number + 1] - text.from;
    return text;
  }

  /** Gives each text the number that stands at its present one. No text is hashed again. */
  public void renumber(int[] numbers) {
    int[] newStarts = new int[starts.length];
    long[] newHeads = new long[heads.length];
    for (int old = 0; old < size; old++) {
      newStarts[numbers[old] + 1] = starts[old + 1] - starts[old];
      newHeads[2 * numbers[old]] = heads[2 * old];
      newHeads[2 * numbers[old] + 1] = heads[2 * old + 1];
    }
    heads = newHeads;
    PrefixSums.accumulate(newStarts, 0, size + 1, 0);
    byte[] newTexts = new byte[starts[size] + 2 * ByteWords.SLACK];
    for (int old = 0; old < size; old++) {
      int length = starts[old + 1] - starts[old];
      System.arraycopy(texts, starts[old], newTexts, newStarts[numbers[old]], length);
    }
    texts = newTexts;
    starts = newStarts;
    for (int slot = 0; slot < slots.length; slot++) {
      slots[slot] = slots[slot] == 0 ? 0 : numbers[slots[slot] - 1] + 1;
    }
  }

  public int find(JsonString text) {
    byte[] bytes = text.bytes;
    int from = text.from;
    int length = text.length;
    long first = firstWord(bytes, from, length);
    long second = secondWord(bytes, from, length);
    long hash =
        length <= HEAD_BYTES ? ByteWords.hash(first, second) : ByteWords.hash(bytes, from, length);
    for (int slot = home(hash); ; slot = slot + 1 & slots.length - 1) {
      int number = slots[slot] - 1;
      if (number == ABSENT
          || (heads[2 * number] ^ first | heads[2 * number + 1] ^ second) == 0
              && (length <= HEAD_BYTES || matches(number, bytes, from, length))) {
        return number;
      }
    }
  }

  private int add(byte[] bytes, int from, int length) {
    if (2 * size == heads.length) {
      grow();
    }
    int start = starts[size];
    long needed = (long) start + length + ByteWords.SLACK;
    if (needed > texts.length) {
      if (needed > 1 << 30) {
        throw BadLogException.tooLarge("too much distinct text", "on its bytes", 1 << 30);
      }
      texts = Arrays.copyOf(texts, (int) (needed + needed / 2));
    }
    System.arraycopy(bytes, from, texts, start, length);
    starts[size + 1] = start + length;
    heads[2 * size] = firstWord(bytes, from, length);
    heads[2 * size + 1] = secondWord(bytes, from, length);
    place(size);
    return size++;
  }

  public String get(int number) {
    return ByteWords.decode(texts, starts[number], starts[number + 1] - starts[number]);
  }

  public long memoryBytes() {
    return starts[size] + 56L * size;
  }

  private static long firstWord(byte[] bytes, int from, int length) {
    return ByteWords.word(bytes, from) & ByteWords.mask(Math.min(length, HEAD_BYTES));
  }

  private static long secondWord(byte[] bytes, int from, int length) {
    long mask = ByteWords.mask(Math.min(length, HEAD_BYTES) - 8);
    return ByteWords.word(bytes, from + 8) & mask | (long) Math.min(length, HEAD_BYTES + 1) << 56;
  }

  private boolean matches(int number, byte[] bytes, int from, int length) {
    return starts[number + 1] - starts[number] == length
        && ByteWords.equal(texts, starts[number], bytes, from, length);
  }

  private int home(long hash) {
    return (int) (hash >>> 32) & slots.length - 1;
  }

  private void place(int number) {
    int length = starts[number + 1] - starts[number];
    int slot =
        home(
            length <= HEAD_BYTES
                ? ByteWords.hash(heads[2 * number], heads[2 * number + 1])
                : ByteWords.hash(texts, starts[number], length));
    while (slots[slot] != 0) {
      slot = slot + 1 & slots.length - 1;
    }
    slots[slot] = number + 1;
  }

  private void grow() {
    heads = Arrays.copyOf(heads, 4 * size);
    starts = Arrays.copyOf(starts, 2 * size + 1);
    slots = new int[Math.max(8 * size, Math.min(64 * size, SPARSE_SLOTS))];
    for (int number = 0; number < size; number++) {
      place(number);
    }
  }
}
