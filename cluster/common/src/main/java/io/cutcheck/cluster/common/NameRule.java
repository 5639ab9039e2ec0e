package io.cutcheck.cluster.common;

import java.util.regex.Pattern;

/** The rule for the names of runs, suites and batches. It makes them safe in any path. */
public final class NameRule {
  public static final String RULE = "[A-Za-z0-9][A-Za-z0-9_.:@-]{0,127}";
  private static final Pattern NAME = Pattern.compile(RULE);

  private NameRule() {}

  public static boolean isValid(String name) {
    return name != null && NAME.matcher(name).matches();
  }

  public static String require(String name) {
    if (!isValid(name)) {
      throw new IllegalArgumentException("\"" + name + "\" does not match " + RULE);
    }
    return name;
  }
}
