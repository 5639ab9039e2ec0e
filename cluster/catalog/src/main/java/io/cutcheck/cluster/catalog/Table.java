package io.cutcheck.cluster.catalog;

import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The rows whose keys begin with one name, and whose values are JSON of one type. Keys and prefixes
 * are given as their further parts: texts and numbers.
 */
public final class Table<V> {
  private static final Set<String> NAMES = ConcurrentHashMap.newKeySet();

  /** A row of a table. The parts of its key are counted without the table's name. */
  public record Entry<V>(Key key, V value) {
    public String text(int part) {
      return (String) key.parts().get(part + 1);
    }

    public long number(int part) {
      return (Long) key.parts().get(part + 1);
    }
  }

  private final Key name;
  private final Class<V> type;

  /** The name is part of the stored format. */
  public Table(String name, Class<V> type) {
    if (!NAMES.add(name)) {
      throw new IllegalArgumentException("two tables are called " + name);
    }
    this.name = Key.EMPTY.with(name);
    this.type = type;
  }

  /** A row's key, or the prefix of several. */
  public Key key(Object... parts) {
    return name.with(parts);
  }

  public Optional<V> get(Rows rows, Object... key) {
    return Optional.ofNullable(rows.get(key(key), type));
  }

  public boolean has(Rows rows, Object... key) {
    return rows.get(key(key)) != null;
  }

  public boolean hasAny(Rows rows, Object... prefix) {
    Key from = key(prefix);
    return !rows.scan(from, from.end(), 1).isEmpty();
  }

  public void put(Transaction tx, V value, Object... key) {
    tx.put(key(key), Objects.requireNonNull(value));
  }

  public void delete(Transaction tx, Object... key) {
    tx.write(key(key), null);
  }

  /** Lazily, in the keys' order. */
  public Stream<Entry<V>> scan(Rows rows, Object... prefix) {
    Key from = key(prefix);
    return between(rows, from, from.end());
  }

  public Stream<V> values(Rows rows, Object... prefix) {
    return scan(rows, prefix).map(Entry::value);
  }

  /** Those under the prefix whose next part sorts after the given one, or all if that is null. */
  public Stream<Entry<V>> after(Rows rows, Object last, Object... prefix) {
    Key all = key(prefix);
    return between(rows, last == null ? all : all.with(last).end(), all.end());
  }

  /** Lazily, and whatever their values are: the keys before one. */
  public Stream<Key> keysBefore(Rows rows, Key before) {
    return rows.stream(name, before).map(Row::key);
  }

  public Stream<Entry<V>> between(Rows rows, Key from, Key before) {
    return rows.stream(from, before)
        .map(row -> new Entry<>(row.key(), CatalogCodec.read(row.value(), type)));
  }
}
