package io.cutcheck.trace;

import io.cutcheck.trace.primitives.LongIndex;
import io.cutcheck.trace.text.JsonString;
import io.cutcheck.trace.text.StringTable;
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

  public final StringTable table;

  /**
   * The keys that are integers and no values. Their codes follow the table's. Set while reading.
   */
  public long[] integers = {};

  /** Made when first needed. It is immutable, so threads that race only make it twice. */
  private LongIndex byInteger;

  /** The strings that come before these, or null. */
  private final Strings earlier;

  private final int firstCode;

  public Strings(StringTable table) {
    this(table, null);
  }

  private Strings(StringTable table, Strings earlier) {
    this.table = table;
    this.earlier = earlier;
    this.firstCode = earlier == null ? 0 : earlier.size();
  }

  /** These strings, and room to {@link #add} others. It is for one thread while they are added. */
  public Strings extensible() {
    return new Strings(new StringTable(), this);
  }

  /** The string's code, which is new if need be. */
  public int add(String value) {
    if (earlier == null) {
      throw new IllegalStateException("a run's own strings never change");
    }
    int code = earlier.codeOf(value);
    return code != ABSENT ? code : firstCode + table.intern(JsonString.of(value));
  }

  /** The string's value, if it is the plain decimal text of a 64-bit integer. */
  public OptionalLong integer(long code) {
    return JsonString.of(get(code)).integer();
  }

  public int size() {
    return firstCode + table.size() + integers.length;
  }

  public String get(long code) {
    if (earlier != null) {
      return code < firstCode ? earlier.get(code) : table.get((int) code - firstCode);
    }
    return code < table.size()
        ? table.get((int) code)
        : Long.toString(integers[(int) code - table.size()]);
  }

  public int codeOf(String value) {
    int code = table.find(JsonString.of(value));
    if (earlier != null) {
      return code == ABSENT ? earlier.codeOf(value) : firstCode + code;
    }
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
    return table.memoryBytes()
        + 24L * integers.length
        + (earlier == null ? 0 : earlier.memoryBytes());
  }
}
