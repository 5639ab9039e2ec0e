package io.cutcheck.cluster.gate.decision;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.gate.GateRow;
import io.cutcheck.cluster.catalog.gate.GateTable;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;

/** What is recorded of a batch's gates, for one exact version. */
public record ReadStanding(long batchId, String version) implements Query<ReadStanding.Standing> {
  /**
   * @param gate null if there is no answer
   * @param wasGatedWithoutAnswer whether 3.0 or 3.1, which kept none, has gated it
   */
  public record Standing(GateRow gate, boolean wasGatedWithoutAnswer) {}

  @Override
  public Standing read(Rows rows) {
    return new Standing(
        GateTable.answer(rows, batchId, version).orElse(null),
        GateTable.hasUnansweredGate(rows, batchId, SuiteVersion.bareName(version)));
  }
}
