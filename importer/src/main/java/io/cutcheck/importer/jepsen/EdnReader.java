package io.cutcheck.importer.jepsen;

import io.cutcheck.importer.jepsen.EdnValues.EdnKeyword;
import io.cutcheck.importer.jepsen.EdnValues.EdnToken;
import java.io.Serial;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * Reads what Clojure's printer writes, which is more than EDN: keywords such as {@code :50ms},
 * ratios, objects and patterns. Only brackets and strings must be well formed. Any other form that
 * it does not know is kept as its text.
 */
final class EdnReader {
  /** The text's brackets or strings do not close. */
  static final class MalformedEdn extends Exception {
    @Serial private static final long serialVersionUID = 1;

    MalformedEdn(String message) {
      super(message);
    }
  }

  private final String text;
  private final Map<String, EdnKeyword> keywords = new HashMap<>();
  private int at;

  EdnReader(String text) {
    this.text = text;
  }

  /** The line that it has come to. */
  long line() {
    return 1 + text.chars().limit(Math.max(0, at - 1)).filter(it -> it == '\n').count();
  }

  String rest() {
    return text.substring(at);
  }

  /** Passes over spaces, comments and discarded forms. */
  boolean hasNext() throws MalformedEdn {
    while (at < text.length()) {
      char first = text.charAt(at);
      if (isSpace(first)) {
        at++;
      } else if (first == ';') {
        while (at < text.length() && text.charAt(at) != '\n' && text.charAt(at) != '\r') {
          at++;
        }
      } else if (first == '#' && text.startsWith("#_", at)) {
        at += 2;
        next();
      } else {
        return true;
      }
    }
    return false;
  }

  Object next() throws MalformedEdn {
    if (!hasNext()) {
      throw new MalformedEdn("it ends where a value should follow");
    }
    int start = at++;
    return switch (text.charAt(start)) {
      case '[' -> itemsUpTo(']');
      case '(' -> itemsUpTo(')');
      case '{' -> map(start, "");
      case ']', ')', '}' -> throw new MalformedEdn("unexpected " + text.charAt(start));
      case '"' -> string();
      case '#' -> dispatched(start);
      case ':' -> keywords.computeIfAbsent(token(start + 1), EdnKeyword::new);
      case '\\' -> {
        at = Math.min(at + 1, text.length());
        yield new EdnToken(token(start));
      }
      default -> EdnValues.ofToken(token(start));
    };
  }

  /** What starts with a {@code #}. */
  private Object dispatched(int start) throws MalformedEdn {
    if (take('{')) {
      return new HashSet<>(itemsUpTo('}'));
    } else if (take('"')) {
      string();
      return new EdnToken(text.substring(start, at));
    } else if (take('<')) {
      at = text.indexOf('>', at) < 0 ? text.length() : text.indexOf('>', at) + 1;
      return new EdnToken(text.substring(start, at));
    }
    String tag = token(start + 1);
    if (tag.startsWith("#") || tag.startsWith("'")) {
      return new EdnToken("#" + tag);
    } else if (tag.startsWith(":") && hasNext() && take('{')) {
      return map(start, tag.substring(1) + "/");
    }
    return EdnValues.tagged(tag, next());
  }

  /** Millions of short vectors are kept, so each takes no more room than it needs. */
  private List<Object> itemsUpTo(char closer) throws MalformedEdn {
    List<Object> items = new ArrayList<>();
    while (!hasNext() || !take(closer)) {
      items.add(next());
    }
    return Arrays.asList(items.toArray());
  }

  /** A keyword with a space in it prints as two forms, and then the pairs can't be told. */
  private Object map(int start, String namespace) throws MalformedEdn {
    List<Object> items = itemsUpTo('}');
    Map<Object, Object> map = HashMap.newHashMap(items.size() / 2);
    for (int key = 0; key + 1 < items.size(); key += 2) {
      map.put(
          !namespace.isEmpty() && items.get(key) instanceof EdnKeyword(String name)
              ? new EdnKeyword(namespace + name)
              : items.get(key),
          items.get(key + 1));
    }
    return 2 * map.size() == items.size() ? map : new EdnToken(text.substring(start, at));
  }

  private String string() throws MalformedEdn {
    StringBuilder string = new StringBuilder();
    while (!take('"')) {
      char next = character();
      string.append(next == '\\' ? escaped(character()) : next);
    }
    return string.toString();
  }

  private char escaped(char letter) {
    int known = "btnfr".indexOf(letter);
    if (letter == 'u'
        && at + 4 <= text.length()
        && text.substring(at, at + 4).chars().allMatch(HexFormat::isHexDigit)) {
      at += 4;
      return (char) Integer.parseInt(text, at - 4, at, 16);
    }
    return known < 0 ? letter : "\b\t\n\f\r".charAt(known);
  }

  private char character() throws MalformedEdn {
    if (at == text.length()) {
      throw new MalformedEdn("it ends inside a string");
    }
    return text.charAt(at++);
  }

  private boolean take(char expected) {
    boolean isThere = at < text.length() && text.charAt(at) == expected;
    at += isThere ? 1 : 0;
    return isThere;
  }

  private String token(int start) {
    while (at < text.length() && !endsAToken(text.charAt(at))) {
      at++;
    }
    return text.substring(start, at);
  }

  private static boolean endsAToken(char character) {
    return switch (character) {
      case '[', ']', '(', ')', '{', '}', '"', ';' -> true;
      default -> isSpace(character);
    };
  }

  private static boolean isSpace(char character) {
    return character == ',' || Character.isWhitespace(character);
  }
}
