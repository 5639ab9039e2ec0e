package io.cutcheck.cluster.catalog.batch;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.check.CheckId;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The milliseconds that each question has taken, summed over a batch's runs as their verdicts
 * arrive. Time that was spent stays spent, so no run keeps its share to take it back.
 */
public final class CostTable {
  /** By the batch's id and the version. */
  private static final Table<long[]> COSTS = new Table<>("cost", long[].class);

  private CostTable() {}

  /** By the questions' places. Empty if nothing is known. */
  public static List<Long> of(Rows rows, long batchId, String version) {
    return COSTS.get(rows, batchId, version).stream()
        .flatMapToLong(LongStream::of)
        .boxed()
        .toList();
  }

  /** It counts only if the batch has asked for the check. */
  public static void add(Transaction tx, String batch, CheckId check, long... millis) {
    long id = BatchTable.require(tx, batch).id();
    if (ResultTable.RESULTS.has(tx, id, check.name(), check.run())) {
      long[] sums =
          COSTS
              .get(tx, id, check.name())
              .map(long[]::clone)
              .orElseGet(() -> new long[millis.length]);
      for (int at = 0; at < millis.length; at++) {
        sums[at] += millis[at];
      }
      COSTS.put(tx, sums, id, check.name());
    }
  }

  static void remove(Transaction tx, long batchId) {
    COSTS.scan(tx, batchId).toList().forEach(entry -> tx.write(entry.key(), null));
  }
}
