package io.cutcheck.cluster.catalog.cluster;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.common.Receipt;
import java.util.Optional;

/**
 * A client has shown a receipt that this history lacks. Any client can make one up, so this is a
 * single row, and does no more than tell the operator.
 *
 * @param actor the name of that client's token, or empty
 */
public record ReceiptAlarm(Receipt receipt, String actor) {
  private static final Table<ReceiptAlarm> ALARM = new Table<>("receipt-alarm", ReceiptAlarm.class);

  /**
   * Whether this history lacks the receipt. One from before a forced rebuild is not asked for.
   *
   * @param reached a position that the rows have, and no genuine receipt has passed
   */
  public record IsMissing(Receipt receipt, long reached) implements Query<Boolean> {
    @Override
    public Boolean read(Rows rows) {
      long position = receipt.position();
      return position >= HistoryTable.forcedAt(rows)
          && (position > reached || HistoryTable.openAt(rows, position) != receipt.term());
    }
  }

  /** The alarm, if it is raised. */
  public record Read() implements Query<Optional<ReceiptAlarm>> {
    @Override
    public Optional<ReceiptAlarm> read(Rows rows) {
      return ALARM.get(rows);
    }
  }

  /** The first alarm stays. */
  public record Raise(ReceiptAlarm alarm) implements Command<Void> {
    @Override
    public Void apply(Transaction tx) {
      if (!ALARM.has(tx) && alarm.receipt.position() >= HistoryTable.forcedAt(tx)) {
        ALARM.put(tx, alarm);
      }
      return null;
    }
  }

  public static void clear(Transaction tx) {
    if (ALARM.has(tx)) {
      ALARM.delete(tx);
    }
  }

  public String message() {
    return "the catalog lacks the receipt %s, which %s has shown, so it may have lost acknowledged calls. Start the nodes that have them, or go on without them by `cutcheck cluster rebuild --force`"
        .formatted(receipt, actor.isEmpty() ? "a client" : "the token " + actor);
  }
}
