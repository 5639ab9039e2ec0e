package io.cutcheck.query;

import io.cutcheck.trace.ValueType;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;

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

  /** The type of the keys of a map whose sample has this one. */
  static ValueType ofKey(String key) {
    return key.matches("0|-?[1-9][0-9]{0,18}") && new BigInteger(key).bitLength() < Long.SIZE
        ? ValueType.INTEGER
        : ValueType.STRING;
  }

  /** As a suite declares it. */
  String sample() {
    return hasKeys() ? "{ %s = %s }".formatted(sampleKey(), zero()) : zero();
  }

  /** The same in JSON. */
  String jsonSample() {
    return hasKeys() ? "{\"%s\":%s}".formatted(sampleKey(), zero()) : zero();
  }

  /** Reads what {@link #jsonSample} wrote. */
  static UnsetType readSample(JsonReader json) throws IOException {
    String sample = json.raw().text().replaceAll("\\s", "");
    for (ValueType value : ValueType.values()) {
      for (ValueType key : Arrays.asList(null, ValueType.INTEGER, ValueType.STRING)) {
        if (new UnsetType(value, key).jsonSample().equals(sample)) {
          return new UnsetType(value, key);
        }
      }
    }
    throw json.error("unset gives each name its type's zero");
  }

  private String sampleKey() {
    return key == ValueType.INTEGER ? "0" : "k0";
  }

  private String zero() {
    return switch (value) {
      case INTEGER -> "0";
      case BOOLEAN -> "false";
      case STRING -> "\"\"";
    };
  }

  public boolean hasKeys() {
    return key != null;
  }
}
