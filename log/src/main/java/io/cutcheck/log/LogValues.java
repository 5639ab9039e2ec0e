package io.cutcheck.log;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;

/** Copies a caller's values into those that a log can hold: Long, Boolean, String, and maps. */
final class LogValues {
  private LogValues() {}

  static Map<String, Object> variables(Map<String, ?> variables) {
    Map<String, Object> copy = new LinkedHashMap<>();
    variables.forEach((name, value) -> copy.put(name, scalarOrMap(name, value)));
    return copy;
  }

  static Object scalarOrMap(String name, Object value) {
    if (!isMap(value)) {
      return scalar(name, value);
    }
    Map<String, Object> copy = new LinkedHashMap<>();
    ((Map<?, ?>) value).forEach((key, entry) -> copy.put(key(name, key), scalar(name, entry)));
    return copy;
  }

  /** The usual classes come first, since testing for an interface in vain is slow. */
  static boolean isMap(Object value) {
    return !(value instanceof Long
            || value instanceof Integer
            || value instanceof Boolean
            || value instanceof String)
        && value instanceof Map;
  }

  static String key(String map, Object key) {
    boolean isUsual = key instanceof String || key instanceof Long || key instanceof Integer;
    return (isUsual ? key : scalar("a key of " + map, key)).toString();
  }

  static Object scalar(String name, Object value) {
    if (value instanceof Long || value instanceof Boolean || value instanceof String) {
      return value;
    }
    if (value instanceof Integer || value instanceof Short || value instanceof Byte) {
      return ((Number) value).longValue();
    }
    if (value instanceof Enum) {
      return ((Enum<?>) value).name();
    }
    if (value instanceof CharSequence || value instanceof Character || value instanceof UUID) {
      return value.toString();
    }
    throw new IllegalArgumentException(
        name
            + " is "
            + (value == null ? "null" : "a " + value.getClass().getName())
            + "; a log holds only integers, booleans and strings");
  }
}
