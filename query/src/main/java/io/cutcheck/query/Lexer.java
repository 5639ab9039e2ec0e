package io.cutcheck.query;

import com.fasterxml.jackson.core.JsonParser;
import io.cutcheck.query.Token.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Splits a query into tokens, as Python would inside brackets. */
final class Lexer {
  private static final Set<String> KEYWORDS =
      Set.of(
          ("False None True and as assert async await break class continue def del elif else except"
                  + " finally for from global if import in is lambda nonlocal not or pass raise"
                  + " return try while with yield")
              .split(" "));
  private static final Set<String> SYMBOLS =
      Set.of("== != <= >= // < > + - * % ( ) [ ] , . :".split(" "));
  private static final Map<String, String> MISSPELLINGS =
      Map.ofEntries(
          Map.entry("&&", "write \"and\""),
          Map.entry("&", "write \"and\""),
          Map.entry("||", "write \"or\""),
          Map.entry("|", "write \"or\""),
          Map.entry("!", "write \"not\""),
          Map.entry("=", "write \"==\" to compare"),
          Map.entry("<>", "write \"!=\""),
          Map.entry("/", "write \"//\", which rounds down"),
          Map.entry("**", "write the product out"),
          Map.entry("'", "write strings in double quotes"),
          Map.entry("{", "write a list in square brackets"),
          Map.entry("?", "write \"a if condition else b\""));

  private final String text;
  private int at;

  private Lexer(String text) {
    this.text = text;
  }

  /** The tokens of the text, the last of which is the end. */
  static List<Token> split(String text) {
    Lexer lexer = new Lexer(text);
    List<Token> tokens = new ArrayList<>();
    while (lexer.skipBlanks()) {
      tokens.add(lexer.atEqualsOfDefault(tokens) ? lexer.equalsSign() : lexer.next());
    }
    int end = tokens.isEmpty() ? 0 : tokens.getLast().span().end();
    tokens.add(new Token(Kind.END, "", new Span(end, end)));
    return tokens;
  }

  static boolean isName(String word) {
    return !word.isEmpty()
        && startsName(word.codePointAt(0))
        && new Lexer(word).endOfWord(0) == word.length()
        && !KEYWORDS.contains(word);
  }

  private static boolean startsName(int c) {
    return c == '_' || Character.isUnicodeIdentifierStart(c);
  }

  private boolean skipBlanks() {
    while (at < text.length()) {
      char c = text.charAt(at);
      if (c == '#') {
        int newline = text.indexOf('\n', at);
        at = newline < 0 ? text.length() : newline;
      } else if (Character.isWhitespace(c)
          || text.startsWith("\\\n", at)
          || text.startsWith("\\\r\n", at)) {
        at++;
      } else {
        return true;
      }
    }
    return false;
  }

  /** The language's only lone "=" follows the word {@code default}, which is no variable there. */
  private boolean atEqualsOfDefault(List<Token> before) {
    return text.startsWith("=", at)
        && !text.startsWith("==", at)
        && before.size() > 1
        && before.getLast().is("default")
        && !before.get(before.size() - 2).is(".");
  }

  private Token equalsSign() {
    return take(Kind.SYMBOL, "=", at + 1);
  }

  private Token next() {
    int c = text.codePointAt(at);
    if (c == '"') {
      return string();
    }
    if (isDigit(c)) {
      return number();
    }
    if (startsName(c)) {
      int end = endOfWord(at);
      String word = text.substring(at, end);
      return take(KEYWORDS.contains(word) ? Kind.KEYWORD : Kind.NAME, word, end);
    }
    return symbol();
  }

  private Token symbol() {
    for (int end = Math.min(at + 2, text.length()); end > at; end--) {
      String symbol = text.substring(at, end);
      if (SYMBOLS.contains(symbol)) {
        return take(Kind.SYMBOL, symbol, end);
      }
      if (MISSPELLINGS.containsKey(symbol)) {
        throw error(symbol + " is not part of the language; " + MISSPELLINGS.get(symbol), end);
      }
    }
    int end = text.offsetByCodePoints(at, 1);
    throw error("unexpected character " + Json.quote(text.substring(at, end)), end);
  }

  private Token number() {
    int end = at;
    while (isDigitAt(end) || (text.startsWith("_", end) && isDigitAt(end + 1))) {
      end++;
    }
    String suffix = text.substring(end, endOfWord(end));
    if (text.startsWith(".", end) || !(suffix.isEmpty() || KEYWORDS.contains(suffix))) {
      throw error("a number must be a decimal integer", endOfWord(end + 1));
    }
    String digits = text.substring(at, end).replace("_", "");
    if (digits.charAt(0) == '0' && !digits.replace("0", "").isEmpty()) {
      throw error("a number can't start with 0", end);
    }
    return take(Kind.NUMBER, digits, end);
  }

  private Token string() {
    int close = at + 1;
    while (close < text.length() && text.charAt(close) != '"' && text.charAt(close) != '\n') {
      close += text.charAt(close) == '\\' ? 2 : 1;
    }
    if (!text.startsWith("\"", close)) {
      throw error("this string is never closed", Math.min(close, text.length()));
    }
    String literal = text.substring(at, close + 1).replace("\t", "\\t");
    try (JsonParser json = Json.FACTORY.createParser(literal)) {
      json.nextToken();
      return take(Kind.STRING, json.getText(), close + 1);
    } catch (IOException e) {
      throw error("a string may use only JSON's escapes: \\\" \\\\ \\n \\t \\uXXXX ...", close + 1);
    }
  }

  private int endOfWord(int from) {
    int end = from;
    while (end < text.length()
        && Character.isUnicodeIdentifierPart(text.codePointAt(end))
        && !Character.isIdentifierIgnorable(text.codePointAt(end))) {
      end = text.offsetByCodePoints(end, 1);
    }
    return end;
  }

  private boolean isDigitAt(int index) {
    return index < text.length() && isDigit(text.charAt(index));
  }

  private static boolean isDigit(int c) {
    return c >= '0' && c <= '9';
  }

  private Token take(Kind kind, String value, int end) {
    Token token = new Token(kind, value, new Span(at, end));
    at = end;
    return token;
  }

  private QueryError error(String message, int end) {
    return new QueryError(message, new Span(at, end));
  }
}
