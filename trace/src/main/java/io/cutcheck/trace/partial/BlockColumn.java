package io.cutcheck.trace.partial;

import io.cutcheck.trace.Timestamps;
import io.cutcheck.trace.ValueType;
import java.util.function.IntUnaryOperator;

/**
 * One decoded column of a block. Its arrays may be longer than it needs, so that the next column
 * can use them again. Strings are indexes into the block's.
 */
public final class BlockColumn {
  /** In the order of their numbers in a log. */
  public enum Kind {
    TS,
    ANY_TS,
    LABEL,
    META,
    SEND,
    RECV,
    RECV_AGAIN,
    FIELD,
    VARIABLE,
    MAP,
    BLANK_LINES;

    public boolean hasIds() {
      return this == SEND || this == RECV || this == RECV_AGAIN;
    }

    public boolean hasName() {
      return this == FIELD || this == VARIABLE || this == MAP;
    }
  }

  // A map's operations. Those on a key are a sum of the first two.
  public static final int REMOVAL = 1;
  public static final int TEXT_KEY = 2;
  public static final int CLEAR = 4;
  public static final int EMPTY_PATCH = 5;

  /** The prefix of an id that has none. */
  public static final int WHOLE = -1;

  public static final int BYTES_AN_ENTRY = 40;

  public Kind kind;

  /** Null for a map without a put, and for kinds that have no values. */
  public ValueType type;

  public int name;
  public int size;

  /** From 1, events of the block or, for a field, its messages; 0 is {@code init}. */
  public int[] owners = {};

  /** Values, labels, destinations, floors or blank lines. A map has one for each put. */
  public long[] values = {};

  /** The prefix of each id, or a map's operations. */
  public long[] codes = {};

  /**
   * For an id its counter, or which of the texts it is. For a map each key. For a {@code ts} its
   * fraction, in units of 1 / {@link Timestamps#ONE}.
   */
  public long[] numbers = {};

  public boolean hasFractions;
  public int puts;

  /** Where each text starts in the block, and then where the last ends. */
  public int[] textStarts = {};

  public int texts;

  /** In the arrays that its kind needs. */
  public void makeRoom(IntUnaryOperator capacity) {
    boolean hasNumbers = kind == Kind.TS || kind == Kind.MAP || kind.hasIds();
    boolean hasTexts = kind == Kind.ANY_TS || kind == Kind.META || kind.hasIds();
    if (owners.length < size) {
      owners = new int[capacity.applyAsInt(size)];
      values = new long[owners.length];
    }
    if (hasNumbers && numbers.length < size) {
      codes = new long[owners.length];
      numbers = new long[owners.length];
    }
    if (hasTexts && textStarts.length <= size) {
      textStarts = new int[owners.length + 1];
    }
  }

  public static boolean isPut(long operation) {
    return (operation & ~TEXT_KEY) == 0;
  }
}
