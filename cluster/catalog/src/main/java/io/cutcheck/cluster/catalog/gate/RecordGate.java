package io.cutcheck.cluster.catalog.gate;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.call.Call;

/**
 * Makes a gate's answer its batch's standing, unless a later gate has overtaken it. It answers
 * false if the batch is gone.
 *
 * @param version an exact name
 * @param gate null if its answer is no standing. The call is still refused if it is late
 */
public record RecordGate(Call call, String batch, long batchId, String version, GateRow gate)
    implements Command<Boolean> {
  @Override
  public Boolean apply(Transaction tx) {
    BatchRow found = BatchTable.BATCHES.get(tx, batch).orElse(null);
    if (found == null || found.id() != batchId) {
      return false;
    }
    BatchRow row = BatchTable.touch(tx, call, found);
    if (gate == null) {
      return true;
    }
    if (GateTable.ANSWERS.get(tx, batchId, version).orElse(null)
        instanceof GateTable.Recorded old) {
      if (isOvertakenBy(old)) {
        return true;
      }
      call.replace(tx, old.setAt(), !hasOptionsOf(old), "the standing of the batch " + batch);
      // Open pages watch this row, but a change of it costs each node another count of the batch.
      // So a first answer leaves it alone: pages keep asking about a batch that has none.
      BatchTable.put(tx, row);
    }
    GateTable.ANSWERS.put(tx, new GateTable.Recorded(gate, tx.position()), batchId, version);
    return true;
  }

  /** Of two shards that gate at once, the one that was sent first may have seen more runs. */
  private boolean isOvertakenBy(GateTable.Recorded other) {
    boolean hasSeenMore =
        hasOptionsOf(other) && !other.gate().contentHash().equals(gate.contentHash());
    return other.gate().countedAt() > gate.countedAt()
        || call.isBefore(other.setAt()) && !hasSeenMore;
  }

  private boolean hasOptionsOf(GateTable.Recorded other) {
    return other.gate().options().equals(gate.options());
  }
}
