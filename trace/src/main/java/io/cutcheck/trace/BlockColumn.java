package io.cutcheck.trace;

import java.util.function.IntUnaryOperator;

/**
 * One decoded column of a block. Its arrays may be longer than it needs, so that the next column
 * can use them again. Strings are indexes into the block's.
 */
final class BlockColumn {
  /** In the order of their numbers in a log. */
  enum Kind {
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

    boolean hasIds() {
      return this == SEND || this == RECV || this == RECV_AGAIN;
    }

    boolean hasName() {
      return this == FIELD || this == VARIABLE || this == MAP;
    }
  }

  // A map's operations. Those on a key are a sum of the first two.
  static final int REMOVAL = 1;
  static final int TEXT_KEY = 2;
  static final int CLEAR = 4;
  static final int EMPTY_PATCH = 5;

  /** The prefix of an id that has none. */
  static final int WHOLE = -1;

  static final int BYTES_AN_ENTRY = 40;

  Kind kind;

  /** Null for a map without a put, and for kinds that have no values. */
  ValueType type;

  int name;
  int size;

  /** From 1, events of the block or, for a field, its messages; 0 is {@code init}. */
  int[] owners = {};

  /** Values, labels, destinations, floors or blank lines. A map has one for each put. */
  long[] values = {};

  /** The prefix of each id, or a map's operations. */
  long[] codes = {};

  /**
   * For an id its counter, or which of the texts it is. For a map each key. For a {@code ts} its
   * fraction, in units of 1 / {@link Timestamps#ONE}.
   */
  long[] numbers = {};

  boolean hasFractions;
  int puts;

  /** Where each text starts in the block, and then where the last ends. */
  int[] textStarts = {};

  int texts;

  /** In the arrays that its kind needs. */
  void makeRoom(IntUnaryOperator capacity) {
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

  static boolean isPut(long operation) {
    return (operation & ~TEXT_KEY) == 0;
  }
}
