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
    for (int index = 0; index < text.length(); index++) {
      char c = text.charAt(index);
      if (c == '"' || c == '\\') {
        out.append('\\').append(c);
      } else if (c < ' ') {
        out.append(c < 0x10 ? "\\u000" : "\\u00").append(Integer.toHexString(c));
      } else {
        out.append(c);
      }
    }
    out.append('"');
  }
}
