package io.cutcheck.previous.catalog;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * One znode as it was read.
 *
 * @param children how many it has
 * @param createdMillis the time of day, by the clock of ZooKeeper's leader
 * @param childrenChanged the transaction that last gave it a child or took one, or else made it
 * @param created the number of the transaction that made it
 * @param changed that of the last one that set its data
 */
public record Znode(
    byte[] data,
    int version,
    int children,
    long createdMillis,
    long modifiedMillis,
    long childrenChanged,
    long created,
    long changed) {
  <T> T as(Class<T> type) {
    try {
      return CatalogJson.MAPPER.readValue(data, type);
    } catch (IOException e) {
      throw new UncheckedIOException("an unreadable " + type.getSimpleName(), e);
    }
  }
}
