package io.cutcheck.cluster.catalog.gate;

import static io.cutcheck.cluster.catalog.gate.GateTable.GATES;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.call.Call;
import java.util.List;

/**
 * Stores what a gate has held a batch against. It answers false if the batch is gone, or has too
 * many such rows.
 *
 * @param suite a bare name
 */
public record RecordGate(Call call, String batch, long batchId, String suite, GateRow gate)
    implements Command<Boolean> {
  @Override
  public Boolean apply(Transaction tx) {
    BatchRow row = BatchTable.BATCHES.get(tx, batch).orElse(null);
    if (row == null || row.id() != batchId) {
      return false;
    }
    // The client supplies no value, so this undoes no later call.
    call.set(tx, 0, false, "the gate");
    List<GateRow> earlier = GateTable.of(tx, batchId, suite);
    if (earlier.contains(gate)) {
      return true;
    }
    String since = gate.since() == null ? "" : gate.since().batch();
    if (earlier.size() >= GateTable.MOST_GATES && !GATES.has(tx, batchId, suite, since)) {
      return false;
    }
    GATES.put(tx, gate, batchId, suite, since);
    // Open pages watch the batch's row. A first gate without --since shows them nothing new.
    if (gate.since() != null || !earlier.isEmpty()) {
      BatchTable.put(tx, row);
    }
    return true;
  }
}
