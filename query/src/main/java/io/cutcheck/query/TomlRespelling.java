package io.cutcheck.query;

import java.util.regex.Pattern;

/**
 * Spells what TOML 1.1 adds as 1.0 does, which is all that the parser knows: an inline table over
 * several lines or with a last comma, and the escapes {@code \e} and {@code \xHH}. A text in 1.0
 * stays as it is, and judging a text is left to the parser. See journal/outside-assumptions.md.
 */
final class TomlRespelling {
  private static final Pattern BYTE_ESCAPE = Pattern.compile("\\\\x\\p{XDigit}{2}");

  private final String text;
  private final StringBuilder older = new StringBuilder();
  private final StringBuilder openBrackets = new StringBuilder();

  /** Those taken out of an inline table. They follow it, so that later lines keep their numbers. */
  private int heldLineEnds;

  /** The first character of the last token. */
  private char previous;

  /** Where the comma after an inline table's latest value is, or -1 if more has followed. */
  private int lastComma = -1;

  private int at;

  private TomlRespelling(String text) {
    this.text = text;
  }

  static String inVersion10(String text) {
    TomlRespelling respelling = new TomlRespelling(text);
    while (respelling.at < text.length()) {
      respelling.next();
    }
    return respelling.older.toString();
  }

  private void next() {
    char next = text.charAt(at);
    boolean inTable =
        !openBrackets.isEmpty() && openBrackets.charAt(openBrackets.length() - 1) == '{';
    if (next == '#') {
      int end = text.indexOf('\n', at) < 0 ? text.length() : text.indexOf('\n', at);
      older.append(text, at, inTable ? at : end);
      at = end;
    } else if (next == '\n' || next == '\r' || next == ' ' || next == '\t') {
      space(next, inTable);
      at++;
    } else {
      token(next, inTable);
      previous = next;
    }
  }

  private void space(char space, boolean inTable) {
    older.append(inTable && (space == '\n' || space == '\r') ? ' ' : space);
    if (space == '\n') {
      older.repeat('\n', inTable ? 0 : heldLineEnds);
      heldLineEnds = inTable ? heldLineEnds + 1 : 0;
    }
  }

  private void token(char first, boolean inTable) {
    if (first == '}' && lastComma >= 0) {
      older.setCharAt(lastComma, ' ');
    }
    lastComma = inTable && first == ',' && previous != '{' && previous != ',' ? older.length() : -1;
    if (first == '"' || first == '\'') {
      string(first);
      return;
    }
    if (first == '{' || first == '[') {
      openBrackets.append(first);
    } else if (first == '}' || first == ']') {
      openBrackets.setLength(Math.max(0, openBrackets.length() - 1));
    }
    copy(1);
  }

  private void string(char quote) {
    String three = String.valueOf(quote).repeat(3);
    String delimiter = text.startsWith(three, at) ? three : String.valueOf(quote);
    copy(delimiter.length());
    while (at < text.length() && !text.startsWith(delimiter, at)) {
      if (quote == '"' && text.charAt(at) == '\\') {
        escape();
      } else {
        copy(1);
      }
    }
    copy(delimiter.length());
    // A string of several lines may end in quotes of its own.
    while (delimiter.length() > 1 && at < text.length() && text.charAt(at) == quote) {
      copy(1);
    }
  }

  private void escape() {
    if (text.startsWith("\\e", at)) {
      older.append("\\u001B");
      at += 2;
    } else if (BYTE_ESCAPE.matcher(text).region(at, text.length()).lookingAt()) {
      older.append("\\u00");
      at += 2;
    } else {
      copy(2);
    }
  }

  private void copy(int length) {
    int end = Math.min(text.length(), at + length);
    older.append(text, at, end);
    at = end;
  }
}
