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

  public boolean hasKeys() {
    return key != null;
  }
}
