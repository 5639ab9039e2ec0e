package io.cutcheck.importer;

import java.math.BigInteger;
import java.util.regex.Pattern;

/**
 * A value that arrived as text, from a log line or the command line. It keeps its spelling, since
 * its variable becomes a string if any other value of it is neither an integer nor a boolean.
 */
record CapturedText(String text) {
  private static final Pattern INTEGER = Pattern.compile("0|-?[1-9]\\d{0,18}");

  /** A {@link Long}, a {@link Boolean} (also from TLA+'s TRUE and Python's True), or the text. */
  Object parsed() {
    if (INTEGER.matcher(text).matches() && new BigInteger(text).bitLength() < Long.SIZE) {
      return Long.valueOf(text);
    }
    boolean isBoolean = text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false");
    return isBoolean ? Boolean.valueOf(text) : text;
  }

  @Override
  public String toString() {
    return text;
  }
}
