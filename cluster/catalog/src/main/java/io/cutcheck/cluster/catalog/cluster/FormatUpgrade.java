package io.cutcheck.cluster.catalog.cluster;

import io.cutcheck.cluster.catalog.DamagedRows;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.RowConversion;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.common.FormatLevel;
import io.cutcheck.cluster.common.Unavailable;
import java.util.Iterator;
import java.util.List;

/**
 * Takes rows to {@link FormatLevel#OLDEST_SERVED}, in bounded steps. The first step raises the
 * level, so that no older program reads rows that are half converted. Each step stores its cursor
 * with its changes, so that any leader can go on.
 */
public record FormatUpgrade(List<RowConversion> conversions) {
  private static final long BYTES_A_STEP = 4 << 20;

  /** The conversion that is under way, and the least key that it has not been given. */
  private record Cursor(int conversion, Key from) {}

  private static final Table<Cursor> CURSOR = new Table<>("format-upgrade", Cursor.class);

  public static boolean isDue(Rows rows) {
    return HistoryTable.level(rows) < FormatLevel.OLDEST_SERVED || CURSOR.has(rows);
  }

  /**
   * Does nothing unless it {@link #isDue}.
   *
   * @throws Unavailable if a row can't be converted. The transaction must then be dropped
   */
  public void step(Transaction tx) throws Unavailable {
    if (!isDue(tx)) {
      return;
    }
    HistoryTable.raiseLevel(tx, FormatLevel.OLDEST_SERVED);
    Cursor cursor = CURSOR.get(tx).orElse(new Cursor(0, null));
    while (cursor.conversion < conversions.size() && hasRoom(tx)) {
      cursor = advance(tx, cursor);
    }
    if (cursor.conversion < conversions.size()) {
      CURSOR.put(tx, cursor);
    } else if (CURSOR.has(tx)) {
      CURSOR.delete(tx);
    }
  }

  private Cursor advance(Transaction tx, Cursor cursor) throws Unavailable {
    RowConversion conversion = conversions.get(cursor.conversion);
    Key table = Key.EMPTY.with(conversion.table());
    Key from = cursor.from == null ? table : cursor.from;
    // One at a time, since the work may change the rows that follow.
    Iterator<Row> next = tx.scan(from, table.end(), 1).iterator();
    if (!next.hasNext() || !conversion.isNeeded().test(tx)) {
      return new Cursor(cursor.conversion + 1, null);
    }
    Row row = next.next();
    try {
      conversion.work().accept(tx, row);
    } catch (DamagedRows damage) {
      throw damage;
    } catch (RuntimeException e) {
      throw new Unavailable("the row %s can't be upgraded: %s".formatted(row.key(), e), e);
    }
    return new Cursor(cursor.conversion, row.key().successor());
  }

  private static boolean hasRoom(Transaction tx) {
    return tx.bytes() < BYTES_A_STEP && tx.bytesRead() < 4 * BYTES_A_STEP;
  }
}
