package io.cutcheck.cluster.catalog.order;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.call.Absences;
import io.cutcheck.cluster.catalog.call.AuditTrail;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.run.RunTable;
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
  /** So many members are read at once, for a call whose position is a guess. */
  private static final int MOST_LOOKED_AT = 10_000;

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
      if (changes && call.sentAt() < call.sentBy()) {
        requireNoRunInDoubt(tx, row);
      }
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

  /**
   * A run that was uploaded after the call survives it, so it must be known which came first. The
   * steps could refuse only once half the batch is gone.
   */
  private void requireNoRunInDoubt(Transaction tx, BatchRow row) {
    if (row.counts().stored() + row.counts().expired() > MOST_LOOKED_AT) {
      throw Refusal.busy("the node can't tell when this call was sent; repeat it");
    }
    MemberTable.MEMBERS
        .values(tx, row.id())
        .flatMap(member -> RunTable.find(tx, member.run(), member.runId()).stream())
        .filter(run -> run.batches().size() == 1 && !call.isSurelyBefore(run.setAt()))
        .forEach(run -> call.set(tx, run.setAt(), true, "the run " + run.name()));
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
