package io.cutcheck.importer.jepsen;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import us.bpsm.edn.Keyword;
import us.bpsm.edn.TaggedValue;

/** The values of a history, whether they were read from EDN or from JSON. */
final class EdnValues {
  private EdnValues() {}

  /** A keyword without its colon, as JSON has it. */
  static String word(Object value) {
    return value instanceof Keyword it
        ? it.getPrefix().isEmpty() ? it.getName() : it.toString().substring(1)
        : String.valueOf(value);
  }

  static Object untagged(Object value) {
    return value instanceof TaggedValue it ? it.getValue() : value;
  }

  /** Never empty, and equal only for equal values. */
  static String text(Object value) {
    return switch (untagged(value)) {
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
