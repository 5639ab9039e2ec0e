package io.cutcheck.log;

import java.util.List;
import java.util.Map;

/** Writes maps, lists and scalars as JSON. It exists so that the library has no dependencies. */
final class MiniJsonWriter {
  private MiniJsonWriter() {}

  static void write(Object value, StringBuilder out) {
    if (value instanceof String) {
      writeString((String) value, out);
    } else if (value instanceof Map) {
      String separator = "";
      out.append('{');
      for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
        writeString((String) entry.getKey(), out.append(separator));
        write(entry.getValue(), out.append(':'));
        separator = ",";
      }
      out.append('}');
    } else if (value instanceof List) {
      String separator = "";
      out.append('[');
      for (Object element : (List<?>) value) {
        write(element, out.append(separator));
        separator = ",";
      }
      out.append(']');
    } else {
      out.append(value);
    }
  }

  private static void writeString(String text, StringBuilder out) {
    out.append('"');
    for (int index = 0; index < text.length(); index = text.offsetByCodePoints(index, 1)) {
      int c = text.codePointAt(index);
      if (c == '"' || c == '\\') {
        out.append('\\').append((char) c);
      } else if (c < ' ' || c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE) {
        // UTF-8 has no form for half a surrogate pair, and would make them all the same "?".
        out.append(String.format("\\u%04x", c));
      } else {
        out.appendCodePoint(c);
      }
    }
    out.append('"');
  }
}
