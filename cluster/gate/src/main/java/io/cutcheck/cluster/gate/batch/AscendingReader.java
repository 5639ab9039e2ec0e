package io.cutcheck.cluster.gate.batch;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import java.util.Arrays;
import java.util.Iterator;

/**
 * One side of a merge join: looks up the rows under a prefix by names that come in the keys' order.
 * A row that equals the one before is not parsed again.
 */
final class AscendingReader<V> {
  private final Key prefix;
  private final Class<V> type;
  private final Iterator<Row> rest;
  private Row head;
  private byte[] parsed;
  private V value;

  AscendingReader(Rows rows, Key prefix, String first, Class<V> type) {
    this.prefix = prefix;
    this.type = type;
    rest = rows.stream(prefix.with(first), prefix.end()).iterator();
  }

  /** Null if there is no such row. */
  V get(String name) {
    Key key = prefix.with(name);
    while ((head == null || head.key().compareTo(key) < 0) && rest.hasNext()) {
      head = rest.next();
    }
    if (head == null || !head.key().equals(key)) {
      return null;
    }
    if (!Arrays.equals(parsed, head.value())) {
      parsed = head.value();
      value = CatalogCodec.read(parsed, type);
    }
    return value;
  }
}
