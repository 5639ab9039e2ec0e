package io.cutcheck.cli;

/**
 * Refuses arguments that the JVM may have garbled. It decodes them in the locale's character set,
 * and a query with a garbled string is simply never true.
 */
final class ArgumentEncoding {
  private static final char UNDECODABLE = '\uFFFD';

  private ArgumentEncoding() {}

  static void requireIntact(String... arguments) {
    String charset = System.getProperty("sun.jnu.encoding");
    for (String argument : arguments) {
      if (!"UTF-8".equals(charset) && argument.chars().anyMatch(c -> c > Byte.MAX_VALUE)) {
        throw refusal(
            argument,
            "is not ASCII, and Java reads arguments as " + charset + " here; set LC_ALL=C.UTF-8");
      } else if (argument.indexOf(UNDECODABLE) >= 0) {
        throw refusal(argument, "is not valid UTF-8; convert it");
      }
    }
  }

  private static UsageError refusal(String argument, String why) {
    return new UsageError(
        "cutcheck: the argument '%s' %s, or spell its strings with escapes, as in \"Z\\u00fcrich\""
            .formatted(TextFormat.printable(argument), why));
  }
}
