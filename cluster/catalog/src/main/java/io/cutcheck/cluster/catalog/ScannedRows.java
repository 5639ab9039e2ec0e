package io.cutcheck.cluster.catalog;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Rows that remember the ranges which were scanned, and answer from those. Neighbouring runs ask
 * again and again about the same few, such as whether any use of their pack is left.
 */
final class ScannedRows implements Rows {
  private static final int MOST_BYTES = 4 << 20;
  private static final int BYTES_AN_OBJECT = 100;

  /** A scan that runs over the end of a range fetches twice as many rows, up to so many. */
  private static final int MOST_AHEAD = 128;

  /** All the rows from some key on, and before this one. */
  private record Range(List<Row> rows, Key end) {
    int firstFrom(Key key) {
      int found =
          Collections.binarySearch(rows, new Row(key, null), Comparator.comparing(Row::key));
      return found >= 0 ? found : -found - 1;
    }
  }

  private final Rows base;
  private final NavigableMap<Key, Range> ranges = new TreeMap<>();
  private long bytes;

  ScannedRows(Rows base) {
    this.base = base;
  }

  @Override
  public byte[] get(Key key) {
    if (!(around(key) instanceof Range known)) {
      return base.get(key);
    }
    int at = known.firstFrom(key);
    boolean isThere = at < known.rows.size() && known.rows.get(at).key().equals(key);
    return isThere ? known.rows.get(at).value() : null;
  }

  @Override
  public List<Row> scan(Key from, Key before, int limit) {
    if (limit <= 0 || from.compareTo(before) >= 0) {
      return List.of();
    }
    int fetched = limit;
    if (around(from) instanceof Range known) {
      List<Row> rows = known.rows.subList(known.firstFrom(from), known.firstFrom(before));
      if (rows.size() >= limit || before.compareTo(known.end) <= 0) {
        return rows.subList(0, Math.min(limit, rows.size()));
      }
      fetched = Math.max(limit, Math.min(2 * known.rows.size(), MOST_AHEAD));
    }
    List<Row> rows = fetch(from, before, fetched);
    return rows.subList(0, Math.min(limit, rows.size()));
  }

  private List<Row> fetch(Key from, Key before, int limit) {
    if (bytes > MOST_BYTES) {
      ranges.clear();
      bytes = 0;
    }
    List<Row> rows = base.scan(from, before, limit);
    ranges.put(
        from, new Range(rows, rows.size() < limit ? before : rows.getLast().key().successor()));
    bytes += BYTES_AN_OBJECT;
    for (Row row : rows) {
      bytes += BYTES_AN_OBJECT + row.value().length;
    }
    return rows;
  }

  /** Null if the key is not in the nearest range. */
  private Range around(Key key) {
    Map.Entry<Key, Range> nearest = ranges.floorEntry(key);
    return nearest != null && key.compareTo(nearest.getValue().end) < 0 ? nearest.getValue() : null;
  }
}
