package io.cutcheck.log.columns;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * Takes what one event does, or the initial state, into the columns of a block. Texts, ids and keys
 * are passed as the numbers that {@link #text}, {@link #id} and {@link #key} give. Those of ids and
 * keys are valid until the event ends, and those of texts while {@link #generation} stays the same.
 *
 * <p>The caller gives an event each variable, key and field at most once. A second type for a name
 * is refused within a block, with an {@link IllegalArgumentException}, and else left to the reader.
 */
public final class EventColumns {
  /** The type of a value that is given as it is. */
  public static final int INTEGER = 0;

  /** The type of a value that is given as 0 or 1. */
  public static final int BOOLEAN = 1;

  /** The type of a value that is given as the number of its text. */
  public static final int STRING = 2;

  private static final Pattern FIXED_POINT = Pattern.compile("-?\\d{1,18}(\\.\\d{1,18})?");
  private static final int NO_TEXT = -1;
  private static final int RECENT = 256;

  private final OpenBlock block;
  private final ByteSink scratch = new ByteSink();

  /** Names come again and again, and this saves encoding them. */
  private final String[] recent = new String[RECENT];

  private final int[] numbersOfRecent = new int[RECENT];
  private long generationOfRecent;

  /** An id is a prefix and a counter, or no text and its own. A key is a text or a number. */
  private int[] pairTexts = new int[8];

  private long[] pairNumbers = new long[8];
  private int pairs;
  private long eventOfPairs;

  EventColumns(OpenBlock block) {
    this.block = block;
  }

  /** Changes, between events, when the numbers of texts lose their meaning. Never 0. */
  public long generation() {
    return block.generation;
  }

  /** The number of a name, a label, a destination, a prefix or a string value. */
  public int text(String text) {
    if (generationOfRecent != block.generation) {
      generationOfRecent = block.generation;
      Arrays.fill(recent, null);
    }
    int slot = text.hashCode() & RECENT - 1;
    if (!text.equals(recent[slot])) {
      int length = encode(text);
      numbersOfRecent[slot] = text(scratch.bytes, 0, length);
      recent[slot] = text;
    }
    return numbersOfRecent[slot];
  }

  /** As {@link #text(String)}, from WTF-8. */
  public int text(byte[] wtf8, int from, int to) {
    return block.texts.intern(wtf8, from, to);
  }

  /** The number of a message's id. */
  public int id(String id) {
    int length = encode(id);
    return id(scratch.bytes, 0, length);
  }

  /** As {@link #id(String)}, from WTF-8. */
  public int id(byte[] wtf8, int from, int to) {
    int counter = Abbreviations.counterStart(wtf8, from, to);
    return counter < 0
        ? pair(NO_TEXT, block.texts.append(wtf8, from, to))
        : id(text(wtf8, from, counter), Abbreviations.number(wtf8, counter, to));
  }

  /** The id that is a text which ends in no digit, and then a counter from 0 to 10^18 - 1. */
  public int id(int prefix, long counter) {
    return pair(prefix, counter);
  }

  /** The number of a map's key. */
  public int key(long key) {
    return pair(NO_TEXT, key);
  }

  /** The number of a map's key. */
  public int key(String key) {
    int length = encode(key);
    return key(scratch.bytes, 0, length);
  }

  /** As {@link #key(String)}, from WTF-8. */
  public int key(byte[] wtf8, int from, int to) {
    return Abbreviations.isPlainNumber(wtf8, from, to)
        ? key(Abbreviations.number(wtf8, from, to))
        : pair(text(wtf8, from, to), 0);
  }

  /** Gives the event its {@code ts}. */
  public void timestamp(long time) {
    timestamp(time, 0);
  }

  /** A {@code ts} of floor + fraction / 10^18, with a fraction from 0 to 10^18 - 1. */
  public void timestamp(long floor, long fraction) {
    block.add(block.column(ColumnBuffer.TIMESTAMP), floor, fraction, 0);
  }

  /** A {@code ts} as JSON would have it. */
  public void timestamp(String number) {
    if (FIXED_POINT.matcher(number).matches()) {
      BigDecimal exact = new BigDecimal(number);
      BigDecimal floor = exact.setScale(0, RoundingMode.FLOOR);
      timestamp(
          floor.longValueExact(),
          exact.subtract(floor).movePointRight(Abbreviations.DIGITS).longValueExact());
    } else {
      int text = block.texts.append(number.getBytes(UTF_8), 0, number.length());
      block.add(block.column(ColumnBuffer.ANY_TIMESTAMP), text, 0, 0);
    }
  }

  /** Gives the event its label. */
  public void label(int text) {
    block.add(block.column(ColumnBuffer.LABEL), text);
  }

  /** Gives the event its {@code meta}, one JSON value with no line feed. */
  public void meta(byte[] json, int from, int to) {
    block.add(block.column(ColumnBuffer.META), block.texts.append(json, from, to), 0, 0);
  }

  /** Says that the JSON had so many blank lines, at least one, just before this event. */
  public void blankLines(long count) {
    block.add(block.column(ColumnBuffer.BLANK_LINES), count, 0, 0);
  }

  /** Sends a message, to which the fields that follow belong. */
  public void send(int id, int to) {
    block.add(block.column(ColumnBuffer.SEND), to, pairNumbers[id], pairTexts[id]);
  }

  /** Gives the latest message a field. */
  public void field(int name, int type, long value) {
    block.addField(block.column(ColumnBuffer.FIELD, name, type), value);
  }

  /** Receives a message. */
  public void receive(int id) {
    block.add(block.column(ColumnBuffer.RECEIVE), 0, pairNumbers[id], pairTexts[id]);
  }

  /** Receives a duplicate. */
  public void receiveAgain(int id) {
    block.add(block.column(ColumnBuffer.RECEIVE_AGAIN), 0, pairNumbers[id], pairTexts[id]);
  }

  /** Gives a variable a value. */
  public void set(int name, int type, long value) {
    block.add(block.column(ColumnBuffer.VARIABLE, name, type), value);
  }

  /** Gives a map's key a value. */
  public void put(int map, int key, int type, long value) {
    patch(block.column(ColumnBuffer.MAP, map, type), ColumnBuffer.PUT, key, value);
  }

  /** Removes a map's key. */
  public void remove(int map, int key) {
    patch(anyMap(map), ColumnBuffer.REMOVE, key, 0);
  }

  /** Empties a map, as {@code null} does. The event does nothing else to it. */
  public void clear(int map) {
    block.add(anyMap(map), 0, 0, ColumnBuffer.CLEAR);
  }

  /** Names a map, as an empty object does. The event does nothing else to it. */
  public void declare(int map) {
    block.add(anyMap(map), 0, 0, ColumnBuffer.DECLARE);
  }

  private ColumnBuffer anyMap(int name) {
    return block.column(ColumnBuffer.MAP, name, ColumnBuffer.UNTYPED);
  }

  private void patch(ColumnBuffer map, int operation, int key, long value) {
    if (pairTexts[key] == NO_TEXT) {
      block.add(map, value, pairNumbers[key], operation);
    } else {
      block.add(map, value, pairTexts[key], operation + ColumnBuffer.STRING_KEY);
    }
  }

  private int encode(String text) {
    scratch.length = 0;
    scratch.wtf8(text);
    return scratch.length;
  }

  private int pair(int text, long number) {
    if (eventOfPairs != block.serial) {
      eventOfPairs = block.serial;
      pairs = 0;
    }
    if (pairs == pairTexts.length) {
      pairTexts = Arrays.copyOf(pairTexts, 2 * pairs);
      pairNumbers = Arrays.copyOf(pairNumbers, 2 * pairs);
    }
    pairTexts[pairs] = text;
    pairNumbers[pairs] = number;
    return pairs++;
  }
}
