package io.cutcheck.cluster.catalog.order;

import io.cutcheck.cluster.catalog.DamagedRows;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.FailedRows;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One kind of background work. No other kind depends on it, and none of its rows on another.
 *
 * @param due the keys of the rows to work on, in order. It reads no more than an index
 * @param rowsAStep at most so many make a step
 * @param work what it does to one
 */
record BackgroundStep(
    String name,
    Function<Rows, Stream<Key>> due,
    int rowsAStep,
    BiConsumer<Transaction, Key> work) {
  /** One that can't tell is due, so that its step raises the alarm. */
  boolean isDue(Rows rows) {
    try {
      return next(rows).findAny().isPresent();
    } catch (DamagedRows damage) {
      throw damage;
    } catch (RuntimeException _) {
      return true;
    }
  }

  void step(Transaction tx) {
    FailedRows.guard(tx, Key.EMPTY.with(name), () -> take(tx, next(tx).limit(rowsAStep).toList()));
  }

  private void take(Transaction tx, List<Key> rows) {
    long enough = tx.bytesRead() + DueWork.BYTES_A_STEP;
    for (int at = 0; at < rows.size() && tx.bytesRead() <= enough; at++) {
      Key row = rows.get(at);
      FailedRows.attempt(tx, row, inner -> work.accept(inner, row));
    }
  }

  private Stream<Key> next(Rows rows) {
    return FailedRows.has(rows, Key.EMPTY.with(name))
        ? Stream.empty()
        : FailedRows.passOver(rows, due.apply(rows));
  }
}
