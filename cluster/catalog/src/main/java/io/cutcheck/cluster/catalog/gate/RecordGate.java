package io.cutcheck.cluster.catalog.gate;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.call.Absences;
import io.cutcheck.cluster.catalog.call.Call;
import java.util.List;

/**
 * Stores what a gate has held a batch against. It answers false if the batch is gone.
 *
 * @param suite a bare name
 * @param laxest the options of the gate that makes room if need be, or null
 */
public record RecordGate(
    Call call, String batch, long batchId, String suite, GateRow gate, String laxest)
    implements Command<Boolean> {
  @Override
  public Boolean apply(Transaction tx) {
    BatchRow row = BatchTable.BATCHES.get(tx, batch).orElse(null);
    if (row == null || row.id() != batchId) {
      return false;
    }
    if (gate.readOnly()) {
      // A late gate was meant for the batch that has been deleted since.
      call.set(tx, Absences.at(tx, BatchTable.BATCHES.key(batch)), true, "the batch " + batch);
    } else {
      row = BatchTable.touch(tx, call, row);
    }
    List<GateRow> earlier = GateTable.of(tx, batchId, suite);
    if (earlier.contains(gate)) {
      return true;
    }
    long others =
        earlier.stream()
            .filter(it -> it.readOnly() == gate.readOnly() && !it.options().equals(gate.options()))
            .count();
    if (others >= GateTable.MOST_GATES) {
      if (earlier.stream()
          .noneMatch(it -> it.readOnly() == gate.readOnly() && it.options().equals(laxest))) {
        throw Refusal.busy("the batch " + batch + " is being gated by others");
      }
      tx.write(GateTable.key(batchId, suite, gate.readOnly(), laxest), null);
    }
    tx.write(
        GateTable.key(batchId, suite, gate.readOnly(), gate.options()), CatalogCodec.write(gate));
    // Open pages watch the batch's row. A first gate without options shows them nothing new.
    if (!gate.options().isBlank() || !earlier.isEmpty()) {
      BatchTable.put(tx, row);
    }
    return true;
  }
}
