package io.cutcheck.trace;

import io.cutcheck.trace.text.JsonString;

/**
 * Thrown where a log breaks a rule. The catcher, who knows the file and line, makes it a {@link
 * Problem}.
 */
public final class BadLogException extends RuntimeException {
  private static final int QUOTED_CHARS = 140;

  private final Problem.Code code;

  public BadLogException(Problem.Code code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  public static BadLogException malformed(String message) {
    return new BadLogException(Problem.Code.MALFORMED, message);
  }

  public static BadLogException repeatedKey(String key) {
    return malformed("the key " + quote(key) + " is repeated");
  }

  public static BadLogException unknownProcess(JsonString name) {
    return new BadLogException(
        Problem.Code.UNKNOWN_PROCESS, "sends to " + name.quoted() + ", which has no log");
  }

  public static BadLogException tooLarge(String what, String limit, long value) {
    return new BadLogException(
        Problem.Code.TOO_LARGE, what + ": the limit " + limit + " is " + value);
  }

  public boolean isTooLarge() {
    return code == Problem.Code.TOO_LARGE;
  }

  public Problem at(String file, long line) {
    return new Problem(code, getMessage(), file, line);
  }

  /** Text from a log, made short and safe to print. */
  public static String quote(String text) {
    var quoted = new StringBuilder("\"");
    for (int point : text.codePoints().limit(QUOTED_CHARS).toArray()) {
      if (point == '"' || point == '\\') {
        quoted.append('\\').appendCodePoint(point);
      } else if (Character.isISOControl(point) || Character.getType(point) == Character.SURROGATE) {
        quoted.append("\\u%04x".formatted(point));
      } else {
        quoted.appendCodePoint(point);
      }
    }
    return quoted + (text.codePointCount(0, text.length()) > QUOTED_CHARS ? "...\"" : "\"");
  }
}
