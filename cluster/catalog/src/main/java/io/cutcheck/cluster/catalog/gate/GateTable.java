package io.cutcheck.cluster.catalog.gate;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import java.util.List;

/** The gates that each batch has been through: the latest for each suite and {@code --since}. */
public final class GateTable {
  /**
   * For one batch and suite, and as many of tokens that may only read. Every reader judges the
   * batch by each.
   */
  public static final int MOST_GATES = 32;

  /** By the batch's id, the bare suite name, whether the token may only read, and the options. */
  static final Table<GateRow> GATES = new Table<>("gate", GateRow.class);

  private GateTable() {}

  public static List<GateRow> of(Rows rows, long batchId, String suite) {
    return GATES.values(rows, batchId, suite).toList();
  }

  public static boolean isGatedByWriter(Rows rows, long batchId) {
    return GATES.values(rows, batchId).anyMatch(gate -> !gate.readOnly());
  }

  static Key key(long batchId, String suite, boolean readOnly, String options) {
    return GATES.key(batchId, suite, readOnly ? "read" : "write", options);
  }

  public static void remove(Transaction tx, long batchId) {
    GATES.scan(tx, batchId).toList().forEach(entry -> tx.write(entry.key(), null));
  }
}
