package io.cutcheck.cluster.catalog.cluster;

import io.cutcheck.cluster.catalog.DamagedRows;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rows on which background work has failed, which is a bug. Each is an alarm, and is passed
 * over for a minute, so that it holds up no other. It is then forgotten, and tried again if still
 * due.
 */
public final class FailedRows {
  private static final Logger LOG = LoggerFactory.getLogger(FailedRows.class);
  private static final long PAUSE_MILLIS = 60_000;

  /** Every block looks past them. Beyond so many the fault is not a row's, and that work rests. */
  private static final int MOST_PASSED_OVER = 1000;

  private static final int MOST_SHOWN = 100;

  private record Fault(long clock, String message) {}

  /** By the parts of the row's key. */
  private static final Table<Fault> FAULTS = new Table<>("failed-row", Fault.class);

  private FailedRows() {}

  /** Does all of the work on that row, or else none, and raises the alarm. */
  public static void attempt(Transaction tx, Key row, Consumer<Transaction> work) {
    guard(
        tx,
        row,
        () ->
            tx.atomically(
                inner -> {
                  work.accept(inner);
                  return null;
                }));
  }

  /** The same for work that may stop anywhere, and so has nothing to take back. */
  public static void guard(Transaction tx, Key row, Runnable work) {
    try {
      work.run();
    } catch (DamagedRows damage) {
      throw damage;
    } catch (RuntimeException | OutOfMemoryError e) {
      String message =
          "background work on %s has failed, and is tried again every minute: %.300s"
              .formatted(row, e);
      if (!has(tx, row)) {
        LOG.error(message, e);
      }
      note(tx, row, message);
    }
  }

  /** Raises the alarm for work that has failed outside a command. */
  public static void note(Transaction tx, Key row, String message) {
    FAULTS.put(tx, new Fault(ClusterState.clock(tx), message), row.parts().toArray());
  }

  public static boolean has(Rows rows, Key row) {
    return FAULTS.has(rows, row.parts().toArray());
  }

  /** Those that have not failed of late. */
  public static Stream<Key> passOver(Rows rows, Stream<Key> due) {
    return due.limit(MOST_PASSED_OVER).filter(row -> !has(rows, row));
  }

  /** The keys of the faults whose minute is over. */
  public static Stream<Key> toForget(Rows rows) {
    return FAULTS
        .scan(rows)
        .filter(fault -> fault.value().clock <= ClusterState.clock(rows) - PAUSE_MILLIS)
        .map(Table.Entry::key);
  }

  public static List<String> alarms(Rows rows) {
    return FAULTS.values(rows).limit(MOST_SHOWN).map(Fault::message).toList();
  }
}
