package io.cutcheck.trace;

import java.util.BitSet;
import java.util.OptionalLong;

/**
 * The strings of a run, each with a code: its values, its labels and its maps' keys. Code 0 is the
 * empty string. They are kept as bytes, or as integers, so {@link #get} makes a new string each
 * time.
 */
public final class Strings {
  /** The code of a string that the run does not contain. */
  public static final int ABSENT = StringTable.ABSENT;

  final StringTable table;

  /**
   * The keys that are integers and no values. Their codes follow the table's. Set while reading.
   */
  long[] integers = {};

  /** Made when first needed. It is immutable, so threads that race only make it twice. */
  private LongIndex byInteger;

  Strings(StringTable table) {
    this.table = table;
  }

  public int size() {
    return table.size() + integers.length;
  }

  public String get(long code) {
    return code < table.size()
        ? table.get((int) code)
        : Long.toString(integers[(int) code - table.size()]);
  }

  public int codeOf(String value) {
    int code = table.find(JsonString.of(value));
    return code == ABSENT ? codeOfInteger(JsonString.of(value).integer()) : code;
  }

  private int codeOfInteger(OptionalLong integer) {
    if (integer.isEmpty()) {
      return ABSENT;
    }
    LongIndex index = byInteger;
    if (index == null) {
      byInteger = index = new LongIndex(integers, new BitSet());
    }
    int position = index.positionOf(integer.getAsLong());
    return position == LongIndex.ABSENT ? ABSENT : table.size() + position;
  }

  /** With the index, whether or not that is made yet. */
  long memoryBytes() {
    return table.memoryBytes() + 24L * integers.length;
  }
}
