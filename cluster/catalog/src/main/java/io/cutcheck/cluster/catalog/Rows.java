package io.cutcheck.cluster.catalog;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** One state of the catalog: values by key, in the keys' order. It does not change while read. */
public interface Rows {
  /** Null if there is no such row. */
  byte[] get(Key key);

  /** The same, decoded. It may be shared, and must not be changed. */
  default <V> V get(Key key, Class<V> type) {
    return get(key) instanceof byte[] json ? CatalogCodec.read(json, type) : null;
  }

  /** The first rows from one key on, and before another. Fewer than the limit means all. */
  List<Row> scan(Key from, Key before, int limit);

  /** All of those rows, fetched in growing pages. Rows already passed may be changed meanwhile. */
  default Stream<Row> stream(Key from, Key before) {
    record Page(List<Row> rows, int limit) {}
    return Stream.iterate(
            new Page(scan(from, before, 4), 4),
            Objects::nonNull,
            page -> {
              if (page.rows.size() < page.limit) {
                return null;
              }
              int limit = Math.min(4 * page.limit, 1024);
              return new Page(scan(page.rows.getLast().key().successor(), before, limit), limit);
            })
        .flatMap(page -> page.rows.stream());
  }
}
