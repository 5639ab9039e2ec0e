package io.cutcheck.cluster.catalog.lifecycle;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.Rejections;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.team.BatchEnds;
import java.util.Objects;

/**
 * Gives a batch its line or its base, or its size, and makes it if need be. What is null stays as
 * it is. A batch keeps the line or base that it was first given.
 *
 * @param time of day, for people only
 */
public record DeclareBatch(
    Call call, String batch, String line, String base, Integer runs, String time)
    implements Command<DeclareBatch.Declared> {
  /** Nothing has changed if the batch has another line or base. */
  public record Declared(BatchRow batch, boolean created, boolean conflicts) {}

  /** Whether a batch that has declared this can't be given that line or base. */
  public static boolean conflicts(BatchRow.Declaration old, String line, String base) {
    return (old.line() != null || old.base() != null)
        && (line != null || base != null)
        && !(Objects.equals(line, old.line()) && Objects.equals(base, old.base()));
  }

  @Override
  public Declared apply(Transaction tx) {
    BatchRow old = BatchTable.BATCHES.get(tx, batch).map(BatchRow::readable).orElse(null);
    if (old != null && conflicts(old.declared(), line, base)) {
      return new Declared(old, false, true);
    }
    BatchRow row = BatchLifecycle.open(tx, call, batch, time);
    BatchRow.Declaration said = row.declared();
    var declared =
        new BatchRow.Declaration(
            line == null ? said.line() : line,
            base == null ? said.base() : base,
            runs == null ? said.runs() : said.runs().set(tx, call, runs, "the size of " + batch),
            said.stopped());
    if (runs != null) {
      Rejections.forgetPatterns(tx, row);
      row = BatchTable.require(tx, batch);
    }
    BatchEnds.await(tx, row.with(declared), false);
    return new Declared(BatchTable.put(tx, row.with(declared)), old == null, false);
  }
}
