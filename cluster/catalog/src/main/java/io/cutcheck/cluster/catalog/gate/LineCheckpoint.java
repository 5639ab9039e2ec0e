package io.cutcheck.cluster.catalog.gate;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import java.util.List;

/**
 * A line's bugs after the night with this number. A gate reads only the latest nights, and this
 * carries what the older ones have opened, closed and measured.
 */
public record LineCheckpoint(long night, List<BugRecord> bugs) {
  public static final LineCheckpoint NONE = new LineCheckpoint(0, List.of());

  /** By bare suite name, line and negated number, so that a scan begins with the latest. */
  private static final Table<LineCheckpoint> ALL =
      new Table<>("line-checkpoint", LineCheckpoint.class);

  /** The latest one that precedes the night with this number. */
  public static LineCheckpoint before(Rows rows, String suite, String line, long night) {
    Key all = ALL.key(suite, line);
    return rows.scan(all.with(-night).end(), all.end(), 1).stream()
        .findFirst()
        .map(row -> CatalogCodec.read(row.value(), LineCheckpoint.class))
        .orElse(NONE);
  }

  void store(Transaction tx, String suite, String line) {
    ALL.put(tx, this, suite, line, -night);
  }
}
