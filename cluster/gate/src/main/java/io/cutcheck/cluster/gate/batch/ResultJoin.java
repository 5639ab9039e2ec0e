package io.cutcheck.cluster.gate.batch;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.batch.ResultRow;
import io.cutcheck.cluster.catalog.batch.ResultTable;
import io.cutcheck.cluster.catalog.check.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the results and failures of members that come in order, with scans and no seek for each.
 */
final class ResultJoin {
  private final Rows rows;
  private final long batchId;
  private final String version;
  private final Map<String, AscendingReader<Failure>> byFingerprint = new HashMap<>();
  private AscendingReader<ResultRow> results;

  ResultJoin(Rows rows, long batchId, String version) {
    this.rows = rows;
    this.batchId = batchId;
    this.version = version;
  }

  /** Null if the batch has not asked the run this version. */
  ResultRow result(String run) {
    if (results == null) {
      results =
          new AscendingReader<>(
              rows, ResultTable.RESULTS.key(batchId, version), run, ResultRow.class);
    }
    return results.get(run);
  }

  List<Failure> failures(ResultRow result) {
    var found = new ArrayList<Failure>();
    for (String print : result.fingerprints()) {
      AscendingReader<Failure> reader =
          byFingerprint.computeIfAbsent(
              print,
              _ ->
                  new AscendingReader<>(
                      rows,
                      ResultTable.FAILURES.key(batchId, version, print),
                      result.run(),
                      Failure.class));
      if (reader.get(result.run()) instanceof Failure failure) {
        found.add(failure);
      }
    }
    return found;
  }
}
