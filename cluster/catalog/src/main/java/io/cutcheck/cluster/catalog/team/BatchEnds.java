package io.cutcheck.cluster.catalog.team;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.ResultTable;
import io.cutcheck.cluster.catalog.batch.Totals;
import io.cutcheck.cluster.catalog.batch.UnvalidatedMembers;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.gate.GateTable;
import java.util.ArrayList;
import java.util.List;

/**
 * Some of the batches that have ended, and that a hook has yet to be told of. A batch has ended
 * when nothing in it is running, and it has its declared size, was stopped, or has been gated.
 *
 * @param after only those with greater ids are looked at
 */
public record BatchEnds(long after) implements Query<BatchEnds.Page> {
  private static final int PAGE = 256;

  /** By id, the batches whose end a hook wants, and whether each has been gated. */
  static final Table<Boolean> AWAITED = new Table<>("awaited-batch", Boolean.class);

  /** A batch with the totals of each version that it was asked. */
  public record Ended(BatchRow batch, List<Totals> totals) {}

  /**
   * @param next where to look next time. After the last batch, that is the start
   */
  public record Page(List<Ended> ended, long next) {}

  /** Watches for the batch's end from now on, if a hook wants it and has not had it. */
  public static void await(Transaction tx, BatchRow batch, boolean gated) {
    if (untold(tx, batch).isEmpty()) {
      AWAITED.get(tx, batch.id()).ifPresent(_ -> AWAITED.delete(tx, batch.id()));
    } else {
      AWAITED.put(tx, gated || AWAITED.get(tx, batch.id()).orElse(false), batch.id());
    }
  }

  /** For a new hook: watches the batches that may end with no further call to them. */
  static void awaitBusy(Transaction tx) {
    List<BatchRow> busy =
        BatchTable.BATCHES.values(tx).filter(it -> !it.deleted() && !isIdle(tx, it)).toList();
    for (BatchRow batch : busy) {
      boolean gated = GateTable.isGatedByWriter(tx, batch.id());
      if (gated || hasAllRuns(batch)) {
        await(tx, batch, gated);
      }
    }
  }

  /** The hooks that want its end, and have not had it. */
  static List<HookRow> untold(Rows rows, BatchRow batch) {
    return HookRow.ROWS.all(rows).stream()
        .filter(hook -> hook.wants(HookEvent.BATCH_ENDED, batch))
        .filter(
            hook -> !Announce.ANNOUNCED.has(rows, batch.id(), HookEvent.BATCH_ENDED, hook.name()))
        .toList();
  }

  @Override
  public Page read(Rows rows) {
    var awaited = AWAITED.after(rows, after).limit(PAGE).toList();
    var ended = new ArrayList<Ended>();
    for (Table.Entry<Boolean> entry : awaited) {
      String name = BatchTable.BY_ID.get(rows, entry.number(0)).orElseThrow();
      BatchRow batch = BatchTable.BATCHES.get(rows, name).orElseThrow();
      if ((entry.value() || hasAllRuns(batch)) && isIdle(rows, batch)) {
        ended.add(new Ended(batch, ResultTable.TOTALS.values(rows, batch.id()).toList()));
      }
    }
    return new Page(ended, awaited.size() < PAGE ? 0 : awaited.getLast().number(0));
  }

  private static boolean isIdle(Rows rows, BatchRow batch) {
    List<Totals> totals = ResultTable.TOTALS.values(rows, batch.id()).toList();
    boolean unasked = totals.isEmpty() && batch.counts().stored() > 0;
    return batch.order() == 0
        && !unasked
        && !UnvalidatedMembers.hasAny(rows, batch.id())
        && totals.stream().noneMatch(BatchEnds::anyRunning);
  }

  private static boolean hasAllRuns(BatchRow batch) {
    BatchRow.Counts counts = batch.counts();
    Integer size = batch.declared().runs().value();
    return batch.declared().stopped()
        || size != null && counts.stored() + counts.expired() + counts.rejected() >= size;
  }

  private static boolean anyRunning(Totals totals) {
    return totals.statuses().stream()
        .flatMap(letters -> letters.keySet().stream())
        .anyMatch(letter -> Character.toLowerCase(letter) == Results.RUNNING);
  }
}
