package io.cutcheck.trace;

import java.util.Collection;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * What depends on an order that an importer had to choose, because a process's log is a sequence
 * even where its clock can't tell. Each is a list of variables, kept as a string in {@code init}.
 */
public enum UnprovenOrder {
  /** Those that may have had a value which the log does not show. */
  VALUES,
  /** Those whose changes may have had another order among themselves, or to other processes. */
  MOMENTS,
  /** Those whose changes may have had another order to any event of their process. */
  NEIGHBOURS;

  public String variable() {
    return "cutcheck.unproven." + name().toLowerCase(Locale.ROOT);
  }

  public static String listOf(Collection<String> names) {
    return names.stream().sorted().collect(Collectors.joining("|", "|", "|"));
  }

  public boolean includes(String name, Trace trace) {
    if (trace.variables().get(variable()) instanceof Variable lists
        && lists.type() == ValueType.STRING) {
      for (int at = 0; at < lists.size(); at++) {
        if (trace.strings().get(lists.value(at)).contains("|" + name + "|")) {
          return true;
        }
      }
    }
    return false;
  }
}
