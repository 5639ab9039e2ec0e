package io.cutcheck.cli;

import java.util.Locale;

/** Wording that the commands share. */
public final class TextFormat {
  private TextFormat() {}

  /** Logs are not trusted: their control characters must never reach a terminal. */
  public static String printable(String text) {
    StringBuilder safe = new StringBuilder(text.length());
    for (char c : text.toCharArray()) {
      safe.append(
          c == '\t' || c == '\r' ? ' ' : Character.isISOControl(c) && c != '\n' ? '\uFFFD' : c);
    }
    return safe.toString();
  }

  public static String padded(String text, int width) {
    return text + " ".repeat(Math.max(0, width - text.length()));
  }

  public static String number(long value) {
    return String.format(Locale.ROOT, "%,d", value);
  }

  /** As in "1 run" or "2,000 runs". */
  public static String count(long value, String noun) {
    return number(value) + " " + noun + (value == 1 ? "" : noun.endsWith("s") ? "es" : "s");
  }
}
