package io.cutcheck.cluster.catalog.order;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.call.Absences;
import io.cutcheck.cluster.catalog.call.AuditTrail;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.catalog.suite.SuiteRow;
import java.util.Objects;
import java.util.Optional;

/**
 * Checks, cancels or deletes a whole batch. A small one is finished at once; for another the caller
 * waits with {@link Orders#await}. The answer is empty if there is no such batch, or suite to
 * check.
 *
 * @param suite null to delete
 */
public record StartOrder(Call call, OrderRow.Kind kind, String batch, SuiteChoice suite)
    implements Command<Optional<OrderRow>> {
  @Override
  public Optional<OrderRow> apply(Transaction tx) {
    BatchRow row = BatchTable.BATCHES.get(tx, batch).orElse(null);
    Key key = BatchTable.BATCHES.key(batch);
    boolean deletes = kind == OrderRow.Kind.DELETE;
    if (deletes) {
      // What an earlier deletion has left is what its client chose to keep.
      boolean changes = row != null && !row.deleting();
      long lastSet = changes ? Math.max(row.setAt(), Absences.at(tx, key)) : 0;
      call.set(tx, lastSet, changes, "the batch " + batch);
      Absences.note(tx, key);
    } else {
      call.set(tx, Absences.at(tx, key), row != null, "the batch " + batch);
    }
    String name = deletes ? null : suite.name();
    SuiteRow version = null;
    if (row != null && kind == OrderRow.Kind.CHECK) {
      version = BatchTable.suiteToAsk(tx, batch, name).orElse(null);
      name = version == null ? null : version.version();
    }
    if (row == null || !deletes && name == null) {
      return Optional.empty();
    }
    if (row.order() != 0 && !supersede(tx, Orders.find(tx, row.order()).orElseThrow(), name)) {
      return Orders.find(tx, row.order());
    }
    if (version != null) {
      BatchTable.bind(tx, batch, version, suite.altered());
    } else if (deletes) {
      AuditTrail.note(tx, call, "delete batch", batch);
    }
    return Optional.of(Orders.start(tx, kind, call, batch, name));
  }

  /** A batch has one order at a time. False if that one does all that this one would. */
  private boolean supersede(Transaction tx, OrderRow open, String name) {
    boolean repeats =
        open.kind() == kind && call.equals(open.call()) && Objects.equals(open.suite(), name);
    if (repeats || open.removes() && kind == OrderRow.Kind.DELETE) {
      return false;
    }
    if (kind != OrderRow.Kind.DELETE) {
      throw Refusal.busy("the batch " + batch + " is still busy with an earlier call");
    }
    Orders.save(tx, open.after(open.cursor(), open.tally().plus(0, 0, 1), ClusterState.clock(tx)));
    return true;
  }
}
