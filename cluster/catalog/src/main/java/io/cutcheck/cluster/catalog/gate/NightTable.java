package io.cutcheck.cluster.catalog.gate;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;

/** Each line's nights of each suite, numbered in the order in which they were first recorded. */
public final class NightTable {
  /** By bare suite name, line and negated number, so that a scan begins with the latest. */
  private static final Table<Night> NIGHTS = new Table<>("night", Night.class);

  /** By a batch's id and bare suite name. A batch has one line. */
  private static final Table<Long> NUMBERS = new Table<>("night-number", Long.class);

  /** By bare suite name and line, the number of the latest night whose batch has expired. */
  private static final Table<Long> EXPIRED = new Table<>("night-expired", Long.class);

  private NightTable() {}

  /** Nobody has deleted this batch to send it again, so the next of its name is another night. */
  public static void expire(Transaction tx, long batchId, String line) {
    for (Table.Entry<Long> own : NUMBERS.scan(tx, batchId).toList()) {
      long latest = Math.max(own.value(), EXPIRED.get(tx, own.text(1), line).orElse(0L));
      EXPIRED.put(tx, latest, own.text(1), line);
    }
  }

  /**
   * The latest first: those before the batch's own, or all if it has none. They end once they take
   * as much as one row may. The first few may have its name: those are its earlier attempts.
   */
  public static Stream<Night> before(Rows rows, String suite, String line, long batchId) {
    long own = numberOf(rows, suite, line, batchId);
    long expired = EXPIRED.get(rows, suite, line).filter(it -> it < own).orElse(0L);
    String name = BatchTable.BY_ID.get(rows, batchId).orElse(null);
    var isAttempt = new AtomicBoolean(true);
    var left = new AtomicLong(Transaction.LARGEST_ROW_BYTES);
    Key all = NIGHTS.key(suite, line);
    return Stream.iterate(
            next(rows, all.with(-own).end(), all),
            Optional::isPresent,
            last -> next(rows, last.get().key().end(), all))
        .map(Optional::get)
        .takeWhile(row -> left.addAndGet(-row.value().length) >= 0)
        .map(
            row -> {
              Night night = CatalogCodec.read(row.value(), Night.class);
              isAttempt.compareAndSet(true, night.batch().equals(name) && numberOf(row) > expired);
              return isAttempt.get() ? night.asEarlierAttempt() : night;
            });
  }

  /** The names of those that have a night of the suite. */
  public static Stream<String> lines(Rows rows, String suite) {
    Key all = NIGHTS.key(suite);
    Function<Key, Optional<String>> first =
        from -> next(rows, from, all).map(row -> (String) row.key().parts().reversed().get(1));
    return Stream.iterate(
            first.apply(all),
            Optional::isPresent,
            last -> first.apply(NIGHTS.key(suite, last.get()).end()))
        .map(Optional::get);
  }

  /** That of the batch's night, or that which it would get. */
  public static long numberOf(Rows rows, String suite, String line, long batchId) {
    return NUMBERS.get(rows, batchId, suite).orElseGet(() -> 1 + lastNumber(rows, suite, line));
  }

  private static long numberOf(Row night) {
    return -(Long) night.key().parts().getLast();
  }

  private static Optional<Row> next(Rows rows, Key from, Key line) {
    return rows.scan(from, line.end(), 1).stream().findFirst();
  }

  /** That of the line's last night, or zero. */
  static long lastNumber(Rows rows, String suite, String line) {
    Key all = NIGHTS.key(suite, line);
    return next(rows, all, all).map(NightTable::numberOf).orElse(0L);
  }

  /** One that 3.0 has let a client fill beyond any row's size counts as missing. */
  private static Optional<Night> get(Rows rows, String suite, String line, long number) {
    return Optional.ofNullable(rows.get(NIGHTS.key(suite, line, -number)))
        .filter(json -> json.length <= Transaction.LARGEST_ROW_BYTES)
        .map(json -> CatalogCodec.read(json, Night.class));
  }

  /** What the batch's own gates have recorded so far. */
  public static Optional<Night> own(Rows rows, String suite, String line, long batchId) {
    return NUMBERS.get(rows, batchId, suite).flatMap(number -> get(rows, suite, line, number));
  }

  /** The batch's nights stay in their line. */
  public static void detach(Transaction tx, long batchId) {
    NUMBERS.scan(tx, batchId).toList().forEach(entry -> tx.write(entry.key(), null));
  }

  /** Appends it to the line, or adds it to the night that its batch has. Returns its number. */
  static long record(Transaction tx, String suite, String line, Night night) {
    long number = numberOf(tx, suite, line, night.batchId());
    Night all = get(tx, suite, line, number).map(old -> old.plus(night)).orElse(night);
    NIGHTS.put(tx, all, suite, line, -number);
    NUMBERS.put(tx, number, night.batchId(), suite);
    return number;
  }
}
