package io.cutcheck.importer;

import java.util.regex.Pattern;

/** A log's text as a terminal shows it, which is what patterns and queries are written for. */
final class TerminalText {
  /**
   * ECMA-48's control sequences, such as colours; its commands, such as links; its other escapes;
   * and the shifts with which screen and tmux end a colour.
   */
  private static final Pattern CODE =
      Pattern.compile(
          "\\e(\\[[0-?]*+[ -/]*+[@-~]|\\][^\\a\\e\\n"
              + "]*+(\\a|\\e\\\\)|[ -/]*+[0-Z\\\\^-~])|[\\x0e\\x0f]");

  /** Colours, with the escape as syslog, JSON, a string's literal or {@code cat -v} spells it. */
  private static final Pattern SPELT_OUT =
      Pattern.compile(
          "(#033|\\^\\[|\u241b|\\\\(033|x1[bB]|u001[bB]|u\\{1b}|e(?=\\[\\d)))(\\[[0-9;:]*+[mK](#017)?|\\(B)");

  private TerminalText() {}

  static String withoutCodes(String text) {
    return CODE.matcher(SPELT_OUT.matcher(text).replaceAll("")).replaceAll("");
  }

  /** Also without whatever is invisible at its ends. */
  static String visible(String text) {
    String plain = withoutCodes(text);
    int start = 0;
    int end = plain.length();
    while (start < end && isInvisible(plain.charAt(start))) {
      start++;
    }
    while (start < end && isInvisible(plain.charAt(end - 1))) {
      end--;
    }
    return plain.substring(start, end);
  }

  private static boolean isInvisible(char it) {
    return Character.isSpaceChar(it)
        || Character.isISOControl(it)
        || Character.getType(it) == Character.FORMAT;
  }
}
