package io.cutcheck.log;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads what {@link MiniJsonWriter} wrote, and no other JSON: no spaces, and only its escapes. */
final class MiniJsonReader {
  private final String text;
  private int at;

  private MiniJsonReader(String text) {
    this.text = text;
  }

  static Map<String, Object> readObject(String text) {
    return new MiniJsonReader(text).object();
  }

  private Object value() {
    switch (text.charAt(at)) {
      case '{':
        return object();
      case '[':
        return list();
      case '"':
        return string();
      default:
        return literal();
    }
  }

  private Map<String, Object> object() {
    Map<String, Object> object = new LinkedHashMap<>();
    expect('{');
    for (; !skip('}'); skip(',')) {
      String key = string();
      expect(':');
      object.put(key, value());
    }
    return object;
  }

  private List<Object> list() {
    List<Object> list = new ArrayList<>();
    expect('[');
    for (; !skip(']'); skip(',')) {
      list.add(value());
    }
    return list;
  }

  private String string() {
    StringBuilder string = new StringBuilder();
    expect('"');
    while (!skip('"')) {
      if (skip('\\') && skip('u')) {
        string.append((char) Integer.parseInt(text, at, at + 4, 16));
        at += 4;
      } else {
        string.append(text.charAt(at++));
      }
    }
    return string.toString();
  }

  private Object literal() {
    int start = at;
    while (",]}".indexOf(text.charAt(at)) < 0) {
      at++;
    }
    String word = text.substring(start, at);
    if (word.equals("true") || word.equals("false")) {
      return Boolean.valueOf(word);
    }
    return word.equals("null") ? null : Long.valueOf(word);
  }

  private boolean skip(char wanted) {
    boolean found = text.charAt(at) == wanted;
    at += found ? 1 : 0;
    return found;
  }

  private void expect(char wanted) {
    if (!skip(wanted)) {
      throw new IllegalArgumentException("expected " + wanted + " at column " + (at + 1));
    }
  }
}
