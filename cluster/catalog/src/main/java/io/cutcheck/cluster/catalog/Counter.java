package io.cutcheck.cluster.catalog;

import java.util.stream.Stream;

/** Numbers by key, which take no row while they are zero. */
public final class Counter {
  private final Table<Long> table;

  public Counter(String name) {
    table = new Table<>(name, Long.class);
  }

  public long get(Rows rows, Object... key) {
    return table.get(rows, key).orElse(0L);
  }

  public void set(Transaction tx, long value, Object... key) {
    if (value == 0) {
      table.delete(tx, key);
    } else {
      table.put(tx, value, key);
    }
  }

  public void add(Transaction tx, long amount, Object... key) {
    if (amount != 0) {
      set(tx, get(tx, key) + amount, key);
    }
  }

  /** Those that are not zero, and whose first part is one of these or lies between them. */
  public Stream<Table.Entry<Long>> within(Rows rows, Object first, Object last) {
    return table.between(rows, table.key(first), table.key(last).end());
  }

  /** Those that are not zero. */
  public Stream<Table.Entry<Long>> scan(Rows rows, Object... prefix) {
    return table.scan(rows, prefix);
  }
}
