package io.cutcheck.cluster.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The rule for the names of runs, suites and batches. It makes them safe in any path. */
public final class NameRule {
  public static final String RULE = "[A-Za-z0-9][A-Za-z0-9_.:@-]{0,127}";
  public static final int LONGEST = 128;

  /** So much of a {@linkplain #qualified qualified} name stays, if it is too long. */
  public static final int KEPT_IF_SHORTENED = 112;

  /** Sorts after every character of a name. */
  public static final String BEYOND = "\u007f";

  private static final Pattern NAME = Pattern.compile(RULE);
  private static final int MOST_QUALIFIED = 16;
  private static final int HASH_DIGITS = LONGEST - KEPT_IF_SHORTENED;

  private NameRule() {}

  public static boolean isValid(String name) {
    return name != null && NAME.matcher(name).matches();
  }

  /** {@code RUN@BATCH}, whose end gives way to a hash if it is too long. */
  public static String qualified(String run, String batch) {
    String name = run + "@" + batch;
    return name.length() <= LONGEST
        ? name
        : name.substring(0, KEPT_IF_SHORTENED)
            + Sha256.of(name.getBytes(UTF_8)).hash().substring(0, HASH_DIGITS);
  }

  /**
   * {@code RUN@BATCH}, {@code RUN@BATCH@BATCH} and so on, for runs that outlive batches of one
   * name.
   */
  public static Stream<String> allQualified(String run, String batch) {
    return Stream.iterate(qualified(run, batch), name -> qualified(name, batch))
        .limit(MOST_QUALIFIED);
  }

  public static String require(String name) {
    if (!isValid(name)) {
      throw new IllegalArgumentException("\"" + name + "\" does not match " + RULE);
    }
    return name;
  }
}
