package io.cutcheck.cluster.catalog.gate;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import java.util.Optional;
import java.util.stream.Stream;

/** Each line's nights of each suite, numbered in the order in which they were first recorded. */
public final class NightTable {
  /** By bare suite name, line and negated number, so that a scan begins with the latest. */
  private static final Table<Night> NIGHTS = new Table<>("night", Night.class);

  /** By a batch's id and bare suite name. A batch has one line. */
  private static final Table<Long> NUMBERS = new Table<>("night-number", Long.class);

  private NightTable() {}

  /** The latest first: those before the batch's own, or all if it has none. */
  public static Stream<Night> before(Rows rows, String suite, String line, long batchId) {
    Long own = numberOf(rows, suite, line, batchId).map(number -> -number).orElse(null);
    return NIGHTS.after(rows, own, suite, line).map(Table.Entry::value);
  }

  /** The night that the batch repeats, if an earlier batch of its name has recorded that. */
  public static Optional<Night> resent(Rows rows, String suite, String line, long batchId) {
    return numberOf(rows, suite, line, batchId)
        .flatMap(number -> NIGHTS.get(rows, suite, line, -number))
        .filter(night -> night.batchId() != batchId);
  }

  /** A batch that has the name of its line's last night is that night, sent again. */
  private static Optional<Long> numberOf(Rows rows, String suite, String line, long batchId) {
    String name = BatchTable.BY_ID.get(rows, batchId).orElse(null);
    return NUMBERS
        .get(rows, batchId, suite)
        .or(
            () ->
                NIGHTS
                    .scan(rows, suite, line)
                    .findFirst()
                    .filter(last -> last.value().batch().equals(name))
                    .map(last -> -last.number(2)));
  }

  /** The batch's nights stay in their line. */
  public static void detach(Transaction tx, long batchId) {
    NUMBERS.scan(tx, batchId).toList().forEach(entry -> tx.write(entry.key(), null));
  }

  /** Appends it to the line, or adds it to the night that its batch has. Returns its number. */
  static long record(Transaction tx, String suite, String line, Night night) {
    Optional<Long> own = numberOf(tx, suite, line, night.batchId());
    long number =
        own.orElseGet(
            () -> 1 - NIGHTS.scan(tx, suite, line).findFirst().map(it -> it.number(2)).orElse(0L));
    Night all = NIGHTS.get(tx, suite, line, -number).map(old -> old.plus(night)).orElse(night);
    NIGHTS.put(tx, all, suite, line, -number);
    NUMBERS.put(tx, number, night.batchId(), suite);
    return number;
  }
}
