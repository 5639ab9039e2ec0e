package io.cutcheck.trace;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The string values of a run, each with a code. Code 0 is the empty string. */
public final class Strings {
  /** The code of a string that the run does not contain. */
  public static final int ABSENT = -1;

  private final List<String> byCode;

  /** Unlike an open-addressing map, this one stays fast on strings made to collide. */
  private final Map<String, Integer> codes = new HashMap<>();

  Strings(List<String> byCode) {
    this.byCode = List.copyOf(byCode);
    for (int code = 0; code < byCode.size(); code++) {
      codes.put(byCode.get(code), code);
    }
  }

  public int size() {
    return byCode.size();
  }

  public String get(long code) {
    return byCode.get((int) code);
  }

  public int codeOf(String value) {
    return codes.getOrDefault(value, ABSENT);
  }

  long memoryBytes() {
    long bytes = 0;
    for (String string : byCode) {
      bytes += 104 + 2L * string.length();
    }
    return bytes;
  }
}
