package io.cutcheck.trace;

/**
 * The type of a variable or field. Every value is stored as a {@code long}: a boolean as 0 or 1, a
 * string as its code in {@link Strings}. Each type's zero is stored as 0.
 */
public enum ValueType {
  INTEGER,
  BOOLEAN,
  STRING
}
