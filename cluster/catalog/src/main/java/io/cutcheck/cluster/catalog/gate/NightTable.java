package io.cutcheck.cluster.catalog.gate;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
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
   * as much as one row may.
   */
  public static Stream<Night> before(Rows rows, String suite, String line, long batchId) {
    Long own = numberOf(rows, suite, line, batchId).map(number -> -number).orElse(null);
    var left = new AtomicLong(Transaction.LARGEST_ROW_BYTES);
    Key all = NIGHTS.key(suite, line);
    return Stream.iterate(
            next(rows, own == null ? all : all.with(own).end(), all),
            Optional::isPresent,
            last -> next(rows, last.get().key().end(), all))
        .map(row -> row.get().value())
        .takeWhile(json -> left.addAndGet(-json.length) >= 0)
        .map(json -> CatalogCodec.read(json, Night.class));
  }

  private static Optional<Row> next(Rows rows, Key from, Key line) {
    return rows.scan(from, line.end(), 1).stream().findFirst();
  }

  /** That of the line's last night, or zero. */
  private static long lastNumber(Rows rows, String suite, String line) {
    Key all = NIGHTS.key(suite, line);
    return next(rows, all, all).map(row -> -(Long) row.key().parts().getLast()).orElse(0L);
  }

  /** One that 3.0 has let a client fill beyond any row's size counts as missing. */
  private static Optional<Night> get(Rows rows, String suite, String line, long number) {
    return Optional.ofNullable(rows.get(NIGHTS.key(suite, line, -number)))
        .filter(json -> json.length <= Transaction.LARGEST_ROW_BYTES)
        .map(json -> CatalogCodec.read(json, Night.class));
  }

  /** The night that the batch repeats, if an earlier batch of its name has recorded that. */
  public static Optional<Night> resent(Rows rows, String suite, String line, long batchId) {
    return numberOf(rows, suite, line, batchId)
        .flatMap(number -> get(rows, suite, line, number))
        .filter(night -> night.batchId() != batchId);
  }

  /** A batch that has the name of its line's last night is that night, sent again. */
  private static Optional<Long> numberOf(Rows rows, String suite, String line, long batchId) {
    String name = BatchTable.BY_ID.get(rows, batchId).orElse(null);
    return NUMBERS
        .get(rows, batchId, suite)
        .or(
            () ->
                Optional.of(lastNumber(rows, suite, line))
                    .filter(last -> last > EXPIRED.get(rows, suite, line).orElse(0L))
                    .filter(
                        last ->
                            get(rows, suite, line, last)
                                .filter(it -> it.batch().equals(name))
                                .isPresent()));
  }

  /** The batch's nights stay in their line. */
  public static void detach(Transaction tx, long batchId) {
    NUMBERS.scan(tx, batchId).toList().forEach(entry -> tx.write(entry.key(), null));
  }

  /** Appends it to the line, or adds it to the night that its batch has. Returns its number. */
  static long record(Transaction tx, String suite, String line, Night night) {
    Optional<Long> own = numberOf(tx, suite, line, night.batchId());
    long number = own.orElseGet(() -> 1 + lastNumber(tx, suite, line));
    Night all = get(tx, suite, line, number).map(old -> old.plus(night)).orElse(night);
    NIGHTS.put(tx, all, suite, line, -number);
    NUMBERS.put(tx, number, night.batchId(), suite);
    return number;
  }
}
