package io.cutcheck.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * A row, or a change of one.
 *
 * @param value null in a change that deletes the row
 */
public record Row(Key key, byte[] value) {
  @Override
  public boolean equals(Object other) {
    return other instanceof Row row && key.equals(row.key) && Arrays.equals(value, row.value);
  }

  @Override
  public int hashCode() {
    return 31 * key.hashCode() + Arrays.hashCode(value);
  }

  @Override
  public String toString() {
    return key + (value == null ? " deleted" : " = " + new String(value, UTF_8));
  }
}
