package io.cutcheck.trace;

/**
 * The strings of a run, each with a code: its values, its labels and its maps' keys. Code 0 is the
 * empty string. They are kept as bytes, so {@link #get} makes a new string each time.
 */
public final class Strings {
  /** The code of a string that the run does not contain. */
  public static final int ABSENT = StringTable.ABSENT;

  final StringTable table;

  Strings(StringTable table) {
    this.table = table;
  }

  public int size() {
    return table.size();
  }

  public String get(long code) {
    return table.get((int) code);
  }

  public int codeOf(String value) {
    return table.find(JsonString.of(value));
  }

  long memoryBytes() {
    return table.memoryBytes();
  }
}
