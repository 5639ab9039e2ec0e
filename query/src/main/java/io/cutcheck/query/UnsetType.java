package io.cutcheck.query;

import io.cutcheck.trace.ValueType;

/**
 * The type that a suite's {@code unset} declares for a name that a healthy run may lack.
 *
 * @param value the type of the variable or field, or of the map's values
 * @param key the type of the map's keys; null for a plain variable or a field
 */
public record UnsetType(ValueType value, ValueType key) {
  public static UnsetType plain(ValueType value) {
    return new UnsetType(value, null);
  }

  /** As a suite declares it. */
  String sample() {
    String zero =
        switch (value) {
          case INTEGER -> "0";
          case BOOLEAN -> "false";
          case STRING -> "\"\"";
        };
    return hasKeys() ? "{ %s = %s }".formatted(key == ValueType.INTEGER ? "0" : "k0", zero) : zero;
  }

  public boolean hasKeys() {
    return key != null;
  }
}
