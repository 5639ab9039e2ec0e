package io.cutcheck.cluster.catalog.team;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import java.util.List;

/**
 * Gives a batch's events to the hooks that want them. However often its gate is repeated, each
 * event is announced once.
 *
 * @param gated whether they come from a gate, after which the batch is not expected to grow
 */
public record Announce(String batch, long batchId, List<HookEvent> events, boolean gated)
    implements Command<Void> {
  /** In one command. */
  public static final int MOST_EVENTS = 16;

  /**
   * By the batch's id, and the event's type and subject. For its end, the subject is the hook. The
   * value is false while the hooks of a line may yet be told.
   */
  public static final Table<Boolean> ANNOUNCED = new Table<>("announced", Boolean.class);

  @Override
  public Void apply(Transaction tx) {
    BatchRow row = BatchTable.BATCHES.get(tx, batch).orElse(null);
    if (row == null || row.id() != batchId) {
      return null;
    }
    List<HookRow> hooks = HookRow.ROWS.all(tx);
    for (HookEvent event : events) {
      if (HookEvent.BATCH_ENDED.equals(event.type())) {
        for (HookRow hook : BatchEnds.untold(tx, row)) {
          ANNOUNCED.put(tx, true, batchId, event.type(), hook.name());
          Outbox.add(tx, hook.name(), event);
        }
      } else {
        tell(tx, row, event, hooks);
      }
    }
    BatchEnds.await(tx, row, gated);
    return null;
  }

  /** A line's hooks are still to be told of what was announced before the batch had its line. */
  private void tell(Transaction tx, BatchRow row, HookEvent event, List<HookRow> hooks) {
    boolean isFirst = !ANNOUNCED.has(tx, batchId, event.type(), event.subject());
    boolean hasLine = row.declared().line() != null;
    boolean linesAreTold = ANNOUNCED.get(tx, batchId, event.type(), event.subject()).orElse(false);
    if (isFirst || hasLine && !linesAreTold) {
      ANNOUNCED.put(tx, hasLine, batchId, event.type(), event.subject());
      hooks.stream()
          .filter(hook -> hook.wants(event.type(), row) && (isFirst || hook.line() != null))
          .forEach(hook -> Outbox.add(tx, hook.name(), event));
    }
  }

  /** For a batch that goes. */
  public static void forget(Transaction tx, long batchId) {
    ANNOUNCED.scan(tx, batchId).toList().forEach(entry -> tx.write(entry.key(), null));
    BatchEnds.AWAITED.delete(tx, batchId);
  }
}
