package io.cutcheck.cluster.catalog.gate;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import java.util.List;

/** The gates that each batch has been through: the latest for each suite and {@code --since}. */
public final class GateTable {
  /** For one batch and suite. Every reader judges the batch by each. */
  public static final int MOST_GATES = 32;

  /** By the batch's id, the bare suite name, and the other batch's name or else nothing. */
  static final Table<GateRow> GATES = new Table<>("gate", GateRow.class);

  private GateTable() {}

  public static List<GateRow> of(Rows rows, long batchId, String suite) {
    return GATES.values(rows, batchId, suite).toList();
  }

  public static void remove(Transaction tx, long batchId) {
    GATES.scan(tx, batchId).toList().forEach(entry -> tx.write(entry.key(), null));
  }
}
