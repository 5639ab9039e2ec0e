package io.cutcheck.trace;

/**
 * Thrown where a log breaks a rule. The catcher, who knows the file and line, makes it a {@link
 * Problem}.
 */
final class BadLogException extends RuntimeException {
  private static final int QUOTED_CHARS = 140;

  private final Problem.Code code;

  BadLogException(Problem.Code code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  static BadLogException malformed(String message) {
    return new BadLogException(Problem.Code.MALFORMED, message);
  }

  static BadLogException repeatedKey(String key) {
    return malformed("the key " + quote(key) + " is repeated");
  }

  static BadLogException unknownProcess(JsonString name) {
    return new BadLogException(
        Problem.Code.UNKNOWN_PROCESS, "sends to " + name.quoted() + ", which has no log");
  }

  static BadLogException tooLarge(String what, String limit, long value) {
    return new BadLogException(
        Problem.Code.TOO_LARGE, what + ": the limit " + limit + " is " + value);
  }

  boolean isTooLarge() {
    return code == Problem.Code.TOO_LARGE;
  }

  Problem at(String file, long line) {
    return new Problem(code, getMessage(), file, line);
  }

  /** Text from a log, made short and safe to print. */
  static String quote(String text) {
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
