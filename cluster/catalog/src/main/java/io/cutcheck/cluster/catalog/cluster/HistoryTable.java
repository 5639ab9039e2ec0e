package io.cutcheck.cluster.catalog.cluster;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Counter;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.common.FormatLevel;
import java.util.List;

/** What the rows know of their own log. Only its leader writes this. */
public final class HistoryTable {
  /** By the negated position, so that a scan finds the last one before any position. */
  private static final Table<Long> OPENS = new Table<>("open", Long.class);

  private static final Counter NUMBERS = new Counter("history");

  private HistoryTable() {}

  /** Begins a leader's term. Its random number tells this history from any other. */
  public static void open(Transaction tx, long number) {
    OPENS.put(tx, number, -tx.position());
  }

  /** The number of the term that made that block, or zero before the first. */
  public static long openAt(Rows rows, long position) {
    List<Row> last = rows.scan(OPENS.key(-position), OPENS.key().end(), 1);
    return last.isEmpty() ? 0 : CatalogCodec.read(last.getFirst().value(), Long.class);
  }

  /** Begins the keys of the rows that {@link #openAt} reads. */
  public static Key opensKey() {
    return OPENS.key();
  }

  /**
   * Notes in block 1 which {@code cluster init} has asked for it, so that a repetition can tell.
   */
  public static void found(Transaction tx, long nonce) {
    NUMBERS.set(tx, nonce, "founder");
  }

  /** Zero if none has. */
  public static long founder(Rows rows) {
    return NUMBERS.get(rows, "founder");
  }

  /** A forced rebuild has given up whatever came before this block and is not in the rows. */
  public static void force(Transaction tx) {
    NUMBERS.set(tx, tx.position(), "forced");
  }

  /** The block of the last forced rebuild, or zero. */
  public static long forcedAt(Rows rows) {
    return NUMBERS.get(rows, "forced");
  }

  /** Commands may write nothing of a higher {@link FormatLevel}. */
  public static int level(Rows rows) {
    return (int) Math.max(FormatLevel.FIRST, NUMBERS.get(rows, "level"));
  }

  public static void raiseLevel(Transaction tx, int level) {
    if (level > level(tx)) {
      NUMBERS.set(tx, level, "level");
    }
  }
}
