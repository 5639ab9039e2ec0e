package io.cutcheck.trace.partial;

import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.json.ShapeLearner;
import io.cutcheck.trace.primitives.ByteWords;

/**
 * A piece of a line that {@link ShapeLearner} has learnt: fixed text, then one value. The steps
 * that may follow one place in a line are a linked list.
 */
public final class ShapeStep {
  // What the value is. These are not an enum because a switch on one costs two more loads.
  public static final int NOTHING = 0;
  public static final int END_OF_EVENT = 1;
  public static final int SEQ = 2;
  public static final int TS = 3;
  public static final int META = 4;
  public static final int INTEGER = 5;
  public static final int BOOLEAN = 6;

  // These are all fixed text: a map's {}, a map's null, and a key's null.
  public static final int EMPTY_PATCH = 7;
  public static final int CLEAR_MAP = 8;
  public static final int REMOVE_KEY = 9;

  // These are strings, and their opening quote belongs to the fixed text.
  public static final int STRING = 10;
  public static final int LABEL = 11;
  public static final int RECV = 12;
  public static final int RECV_AGAIN = 13;
  public static final int ID = 14;
  public static final int TO = 15;
  public static final int FIRST_KEY = 16;
  public static final int NEXT_KEY = 17;

  /** A place between two steps. */
  public static final class Place {
    public ShapeStep first;
    public int size;

    public void add(ShapeStep step) {
      step.alternative = first;
      first = step;
      size++;
    }

    /** Makes one of this place's steps the first to be tried. */
    public void promote(ShapeStep step) {
      for (ShapeStep before = first; before != null; before = before.alternative) {
        if (before.alternative == step) {
          before.alternative = step.alternative;
          step.alternative = first;
          first = step;
          return;
        }
      }
    }
  }

  /**
   * What a value is, and where it goes.
   *
   * @param column its variable or field, the values of its map, or null
   * @param map its map, or null
   * @param addressed whether the message's {@code to} comes before it
   */
  public record Meaning(
      int value, ColumnBuilder column, MapBuilder map, boolean isField, boolean addressed) {}

  public final int length;

  // The meaning, copied to save a load.
  public final int value;
  public final ColumnBuilder column;
  public final MapBuilder map;
  public final boolean isField;
  public final boolean addressed;

  public final Place next;
  public ShapeStep alternative;

  private final long word0;
  private final long word1;
  private final long word2;
  private final long mask0;
  private final long mask1;
  private final long mask2;

  public ShapeStep(byte[] line, int from, int length, Meaning meaning, Place next) {
    this.length = length;
    this.value = meaning.value;
    this.column = meaning.column;
    this.map = meaning.map;
    this.isField = meaning.isField;
    this.addressed = meaning.addressed;
    this.next = next;
    mask0 = ByteWords.mask(length);
    mask1 = ByteWords.mask(length - 8);
    mask2 = ByteWords.mask(length - 16);
    word0 = ByteWords.word(line, from) & mask0;
    word1 = ByteWords.word(line, from + 8) & mask1;
    word2 = ByteWords.word(line, from + 16) & mask2;
  }

  public static int valueOf(ValueType type) {
    return type == ValueType.INTEGER ? INTEGER : type == ValueType.BOOLEAN ? BOOLEAN : STRING;
  }

  /** Whether its text is there. */
  public boolean matches(byte[] line, int at) {
    return (ByteWords.word(line, at) & mask0) == word0 && (length <= 8 || matchesRest(line, at));
  }

  private boolean matchesRest(byte[] line, int at) {
    return (ByteWords.word(line, at + 8) & mask1 ^ word1
            | ByteWords.word(line, at + 16) & mask2 ^ word2)
        == 0;
  }
}
