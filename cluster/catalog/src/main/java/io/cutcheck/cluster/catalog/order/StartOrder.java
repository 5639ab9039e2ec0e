package io.cutcheck.cluster.catalog.order;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.call.AuditTrail;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.call.Tombstones;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.gate.GateTable;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.catalog.suite.SuiteRow;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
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
      long lastSet = changes ? Math.max(row.setAt(), Tombstones.at(tx, key)) : 0;
      call.replace(tx, lastSet, changes, "the batch " + batch);
      Tombstones.note(tx, key);
    } else {
      call.set(tx, Tombstones.at(tx, key), row != null, "the batch " + batch);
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
    OrderRow open = Orders.find(tx, row.order()).orElse(null);
    if (open != null && isCoveredBy(open, name)) {
      return Optional.of(open);
    }
    if (deletes) {
      Optional.ofNullable(open)
          .ifPresent(it -> Orders.save(tx, it.overtaken(ClusterState.clock(tx))));
      AuditTrail.note(tx, call, "delete batch", batch);
    } else if (version == null) {
      call.replace(tx, 0, true, "what the batch " + batch + " has asked for");
      row.requireNoOrder();
      // The call that asks for it may still be on its way.
      Tombstones.note(tx, key.with(name));
    } else {
      row.requireNoOrder();
      long cancelled =
          Math.max(
              Tombstones.at(tx, key.with(name)),
              Tombstones.at(tx, key.with(SuiteVersion.bareName(name))));
      call.set(tx, cancelled, true, "the check of the batch " + batch);
      BatchTable.touch(tx, call, row);
      GateTable.noteRecheck(tx, row.id(), version.version());
      BatchTable.bind(tx, batch, version, suite.altered());
    }
    return Optional.of(Orders.start(tx, kind, call, batch, name));
  }

  /** Whether that order does all that this one would. */
  private boolean isCoveredBy(OrderRow open, String name) {
    boolean repeats =
        open.kind() == kind && call.equals(open.call()) && Objects.equals(open.suite(), name);
    return repeats || open.removes() && kind == OrderRow.Kind.DELETE;
  }
}
