package io.cutcheck.cluster.catalog.gate;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import java.util.Optional;
import java.util.stream.Stream;

/** Each batch's standing: the last answer of a gate, for each version that was gated. */
public final class GateTable {
  /**
   * @param setAt the block that stored it
   */
  record Recorded(GateRow gate, long setAt) {}

  /** By the batch's id and the exact version. */
  static final Table<Recorded> ANSWERS = new Table<>("gate-answer", Recorded.class);

  /** Likewise, those that were first asked of a batch's stored runs after its gate. */
  private static final Table<Boolean> RECHECKS = new Table<>("gate-recheck", Boolean.class);

  /**
   * The gates of 3.0 and 3.1, which kept options and no answer. By the batch's id, the bare suite
   * name, "read" or "write" for the token, and the options.
   */
  private static final Table<JsonNode> UNANSWERED = new Table<>("gate", JsonNode.class);

  private GateTable() {}

  public static Optional<GateRow> answer(Rows rows, long batchId, String version) {
    return ANSWERS.get(rows, batchId, version).map(Recorded::gate);
  }

  /** Whether 3.0 or 3.1 has gated some version of that bare name. */
  public static boolean hasUnansweredGate(Rows rows, long batchId, String suite) {
    return UNANSWERED.hasAny(rows, batchId, suite, "write");
  }

  public static boolean isGatedByWriter(Rows rows, long batchId) {
    return ANSWERS.hasAny(rows, batchId)
        || UNANSWERED.scan(rows, batchId).anyMatch(it -> "write".equals(it.text(2)));
  }

  /** Comes before the batch's stored runs are asked that version. */
  public static void noteRecheck(Transaction tx, long batchId, String version) {
    if (isGatedByWriter(tx, batchId)
        && BatchTable.versions(tx, batchId).noneMatch(version::equals)) {
      RECHECKS.put(tx, true, batchId, version);
    }
  }

  /** A version that comes with the batch's runs is one that its sender means it to pass. */
  public static void noteUpload(Transaction tx, long batchId, String version) {
    if (isRecheck(tx, batchId, version)) {
      RECHECKS.delete(tx, batchId, version);
    }
  }

  public static boolean isRecheck(Rows rows, long batchId, String version) {
    return RECHECKS.has(rows, batchId, version);
  }

  public static void remove(Transaction tx, long batchId) {
    Stream.of(ANSWERS, RECHECKS, UNANSWERED)
        .flatMap(table -> table.scan(tx, batchId).map(Table.Entry::key))
        .toList()
        .forEach(key -> tx.write(key, null));
  }
}
