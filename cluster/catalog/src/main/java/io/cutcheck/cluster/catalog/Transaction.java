package io.cutcheck.cluster.catalog;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/** The rows as the block that is being made will leave them, and the changes that it has so far. */
public final class Transaction implements Rows {
  private final Rows base;
  private final long position;

  /** A null value deletes. */
  private final NavigableMap<Key, byte[]> changes = new TreeMap<>();

  private long bytes;

  /**
   * @param position the number of the block that applies the changes. All earlier ones are in the
   *     base
   */
  public Transaction(Rows base, long position) {
    this.base = base;
    this.position = position;
  }

  public long position() {
    return position;
  }

  /** Does all of the work or, if it throws, none. */
  public <R> R atomically(Function<Transaction, R> work) {
    var inner = new Transaction(this, position);
    R result = work.apply(inner);
    inner.changes.forEach(this::write);
    return result;
  }

  /** A null value deletes the row. */
  public void write(Key key, byte[] value) {
    boolean known = changes.containsKey(key);
    byte[] old = changes.put(key, value);
    bytes += (known ? -length(old) : key.bytes().length) + length(value);
  }

  private static int length(byte[] value) {
    return value == null ? 0 : value.length;
  }

  /** In the keys' order. */
  public List<Row> changes() {
    return changes.entrySet().stream().map(row -> new Row(row.getKey(), row.getValue())).toList();
  }

  /** What the keys and values of the changes take. */
  public long bytes() {
    return bytes;
  }

  @Override
  public byte[] get(Key key) {
    byte[] changed = changes.get(key);
    return changed != null || changes.containsKey(key) ? changed : base.get(key);
  }

  @Override
  public List<Row> scan(Key from, Key before, int limit) {
    var found = new ArrayList<Row>();
    Key next = from;
    // Pages grow, so that passing many deleted rows takes few of them.
    for (long size = limit; found.size() < limit && next.compareTo(before) < 0; size *= 2) {
      int most = (int) Math.min(size, Integer.MAX_VALUE);
      List<Row> page = base.scan(next, before, most);
      Key end = page.size() < most ? before : page.getLast().key().successor();
      merge(page, changes.subMap(next, end), found, limit);
      next = end;
    }
    return found;
  }

  private static void merge(List<Row> old, Map<Key, byte[]> changed, List<Row> into, int limit) {
    Iterator<Map.Entry<Key, byte[]>> news = changed.entrySet().iterator();
    Map.Entry<Key, byte[]> change = news.hasNext() ? news.next() : null;
    int at = 0;
    while (into.size() < limit && (change != null || at < old.size())) {
      int order =
          change == null ? -1 : at == old.size() ? 1 : old.get(at).key().compareTo(change.getKey());
      if (order < 0) {
        into.add(old.get(at++));
        continue;
      }
      at += order == 0 ? 1 : 0;
      if (change.getValue() != null) {
        into.add(new Row(change.getKey(), change.getValue()));
      }
      change = news.hasNext() ? news.next() : null;
    }
  }
}
