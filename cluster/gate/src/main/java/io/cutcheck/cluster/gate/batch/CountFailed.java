package io.cutcheck.cluster.gate.batch;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.batch.ResultTable;
import io.cutcheck.cluster.catalog.batch.Totals;

/** How many of a batch's runs have failed one version. It reads one row. */
public record CountFailed(long batchId, String version) implements Query<Integer> {
  @Override
  public Integer read(Rows rows) {
    return ResultTable.TOTALS.get(rows, batchId, version).map(Totals::failed).orElse(0);
  }
}
