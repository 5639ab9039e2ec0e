package io.cutcheck.importer.jepsen;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The values of a history, whether they were read from EDN or from JSON. Each has one form, so two
 * are equal just if Clojure holds them equal. An integer is a Long wherever it fits one.
 */
final class EdnValues {
  private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]++N?");
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?[0-9]++(?:\\.[0-9]*+)?(?:[eE][+-]?[0-9]{1,9})?M?");
  private static final int DIGITS_THAT_FIT = 18;

  /** Its name has no colon. */
  record EdnKeyword(String name) {
    @Override
    public String toString() {
      return ":" + name;
    }
  }

  /** A symbol, a character, a ratio, or any other form that is known only by its text. */
  record EdnToken(String text) {
    @Override
    public String toString() {
      return text;
    }
  }

  record EdnTagged(String tag, Object value) {
    @Override
    public String toString() {
      return "#" + tag + " " + text(value);
    }
  }

  private EdnValues() {}

  static Object ofToken(String token) {
    if (token.length() <= DIGITS_THAT_FIT && isDigits(token)) {
      return Long.parseLong(token);
    }
    return switch (token) {
      case "nil" -> null;
      case "true" -> true;
      case "false" -> false;
      default -> numberOrToken(token);
    };
  }

  private static boolean isDigits(String token) {
    for (int at = 0; at < token.length(); at++) {
      if (token.charAt(at) < '0' || token.charAt(at) > '9') {
        return false;
      }
    }
    return true;
  }

  private static Object numberOrToken(String token) {
    if (INTEGER.matcher(token).matches()) {
      BigInteger number = new BigInteger(token.replace("N", ""));
      return number.bitLength() < Long.SIZE ? (Object) number.longValue() : number;
    } else if (!DECIMAL.matcher(token).matches()) {
      return new EdnToken(token);
    }
    // Adding a zero takes the sign off the other zero.
    return token.endsWith("M")
        ? new EdnToken(new BigDecimal(token.replace("M", "")).stripTrailingZeros() + "M")
        : (Object) (Double.parseDouble(token) + 0.0);
  }

  static EdnTagged tagged(String tag, Object value) {
    return new EdnTagged(
        tag,
        switch (value) {
          case String time when tag.equals("inst") -> instant(time);
          case String id when tag.equals("uuid") -> id.toLowerCase(Locale.ROOT);
          // Between its class and its text is its address, which equal objects don't share.
          case List<?> parts when tag.equals("object") && parts.size() == 3 ->
              List.of(text(parts.getFirst()), text(parts.getLast()));
          case null, default -> value;
        });
  }

  private static String instant(String time) {
    try {
      return OffsetDateTime.parse(time).toInstant().toString();
    } catch (DateTimeParseException _) {
      return time;
    }
  }

  /** A keyword without its colon, as JSON has it. */
  static String word(Object value) {
    return value instanceof EdnKeyword it ? it.name() : String.valueOf(value);
  }

  /** Never empty, and equal only for equal values. */
  static String text(Object value) {
    return switch (value) {
      case null -> "nil";
      case String it -> '"' + it.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
      case Set<?> it ->
          it.stream().map(EdnValues::text).sorted().collect(Collectors.joining(" ", "#{", "}"));
      case Collection<?> it -> appendAll(new StringBuilder(), it).toString();
      case Map<?, ?> it ->
          it.entrySet().stream()
              .map(entry -> text(entry.getKey()) + " " + text(entry.getValue()))
              .sorted()
              .collect(Collectors.joining(", ", "{", "}"));
      case Object it -> it.toString();
    };
  }

  private static StringBuilder appendAll(StringBuilder text, Collection<?> items) {
    String before = "";
    text.append('[');
    for (Object item : items) {
      text.append(before);
      before = " ";
      switch (item) {
        case Long number -> text.append((long) number);
        case List<?> inner -> appendAll(text, inner);
        case null, default -> text.append(text(item));
      }
    }
    return text.append(']');
  }

  /** For a message. */
  static String excerpt(Object value) {
    String text = text(value);
    return text.codePointCount(0, text.length()) > 80
        ? text.substring(0, text.offsetByCodePoints(0, 77)) + "..."
        : text;
  }

  /** Whether it is nil, or an integer other than 0 that a log can hold. */
  static boolean isNonZeroInteger(Object value) {
    return value == null || value instanceof Long number && number != 0;
  }

  /** As a variable has it, where nil is the zero. */
  static Object logged(Object value, boolean asInteger) {
    if (value == null) {
      return asInteger ? (Object) 0L : "";
    }
    return asInteger ? value : text(value);
  }

  static boolean isPair(Object value) {
    return value instanceof List<?> it && it.size() == 2;
  }
}
