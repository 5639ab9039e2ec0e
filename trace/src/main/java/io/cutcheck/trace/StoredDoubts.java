package io.cutcheck.trace;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;

/**
 * What the maker of a run doubts about it. A doubt is the initial value of a string variable whose
 * name starts with {@link #PREFIX}. So it is part of the logs, and no way of copying, packing or
 * uploading a run can leave it behind.
 */
public final class StoredDoubts {
  public static final String PREFIX = "cutcheck.doubt.";

  private static final int LONGEST = 2_000;

  private StoredDoubts() {}

  /** The warning for each doubt, as far as a report lists them. */
  public static List<String> of(Trace trace) {
    return of(trace.variables(), trace.strings(), trace.processNames().size());
  }

  public static List<String> of(
      SortedMap<String, Variable> variables, Strings strings, int processes) {
    Set<String> warnings = new LinkedHashSet<>();
    for (Variable doubt : variables.subMap(PREFIX, PREFIX + Character.MAX_VALUE).values()) {
      for (int process = 0; process < processes && warnings.size() < Problem.MOST; process++) {
        if (doubt.type() == ValueType.STRING && doubt.assignmentIn(process, 0) >= 0) {
          String kind = doubt.name().substring(PREFIX.length());
          String text = strings.get(doubt.valueAt(process, 0));
          warnings.add(shortened("the import has a doubt (" + kind + "): " + text));
        }
      }
    }
    return List.copyOf(warnings);
  }

  private static String shortened(String text) {
    return text.codePointCount(0, text.length()) <= LONGEST
        ? text
        : text.substring(0, text.offsetByCodePoints(0, LONGEST)) + "...";
  }
}
