package io.cutcheck.cluster.catalog;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Rows in a sorted map, for simulations and tests. Not for several threads at once. */
public final class MemoryRows implements Rows {
  private final NavigableMap<Key, byte[]> rows = new TreeMap<>();

  public void apply(List<Row> changes) {
    for (Row change : changes) {
      if (change.value() == null) {
        rows.remove(change.key());
      } else {
        rows.put(change.key(), change.value());
      }
    }
  }

  public MemoryRows copy() {
    var copy = new MemoryRows();
    copy.rows.putAll(rows);
    return copy;
  }

  @Override
  public byte[] get(Key key) {
    return rows.get(key);
  }

  @Override
  public List<Row> scan(Key from, Key before, int limit) {
    if (from.compareTo(before) >= 0) {
      return List.of();
    }
    return rows.subMap(from, before).entrySet().stream()
        .limit(limit)
        .map(row -> new Row(row.getKey(), row.getValue()))
        .toList();
  }
}
