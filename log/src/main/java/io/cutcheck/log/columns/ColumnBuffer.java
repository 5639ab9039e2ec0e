package io.cutcheck.log.columns;

import java.util.Arrays;

/** The entries of one column of the block that is being filled. */
final class ColumnBuffer {
  static final int TIMESTAMP = 0;
  static final int ANY_TIMESTAMP = 1;
  static final int LABEL = 2;
  static final int META = 3;
  static final int SEND = 4;
  static final int RECEIVE = 5;
  static final int RECEIVE_AGAIN = 6;
  static final int FIELD = 7;
  static final int VARIABLE = 8;
  static final int MAP = 9;
  static final int BLANK_LINES = 10;

  /** The type of a map without a put. */
  static final int UNTYPED = 3;

  static final int PUT = 0;
  static final int REMOVE = 1;

  /** Is added to either. */
  static final int STRING_KEY = 2;

  static final int CLEAR = 4;
  static final int DECLARE = 5;

  int kind;
  int name;
  int type;
  int size;
  int[] owners = new int[8];

  /** A value, a text, a timestamp's floor, or a destination. */
  long[] values = new long[8];

  /** A timestamp's fraction, an id's counter or text, or a key. */
  long[] keys = new long[8];

  /** An id's prefix or else -1, or a map's operation. */
  int[] forms = new int[8];

  /** The latest event that has an entry here, and the first of its entries. */
  int lastEvent;

  int firstOfLastEvent;

  void reset(int newKind, int newName, int newType) {
    kind = newKind;
    name = newName;
    type = newType;
    size = 0;
    lastEvent = 0;
  }

  /** For the kinds that have no keys and forms, which are most entries. */
  void add(int owner, long value) {
    if (size == owners.length) {
      owners = Arrays.copyOf(owners, 2 * size);
      values = Arrays.copyOf(values, 2 * size);
    }
    owners[size] = owner;
    values[size++] = value;
  }

  void add(int owner, long value, long key, int form) {
    if (size >= keys.length) {
      keys = Arrays.copyOf(keys, 2 * size);
      forms = Arrays.copyOf(forms, 2 * size);
    }
    keys[size] = key;
    forms[size] = form;
    add(owner, value);
  }
}
