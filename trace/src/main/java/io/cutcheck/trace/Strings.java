package io.cutcheck.trace;

import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.List;

/** The string values of a run, each with a code. Code 0 is the empty string. */
public final class Strings {
  /** The code of a string that the run does not contain. */
  public static final int ABSENT = -1;

  private final List<String> byCode;
  private final Object2IntMap<String> codes = new Object2IntOpenHashMap<>();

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
}
