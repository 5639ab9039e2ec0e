package io.cutcheck.cluster.gate.history;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.catalog.gate.IssueTable;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import java.util.List;

/**
 * All that can excuse a batch's failures: a suite's issues, and the line before the batch's night.
 *
 * @param line null for no nights
 */
public record ReadRecords(String suite, String line, long batchId)
    implements Query<ReadRecords.Records> {
  public static final int MOST_NIGHTS = 200;

  /**
   * @param exists whether the suite has any version
   * @param otherSuites if none of the line's nights is whole, those that tell how large the batch
   *     should be, the latest first
   */
  public record Records(
      boolean exists, RecordedLine line, List<IssueRow> issues, List<Night> otherSuites) {
    /** The oldest first. */
    public List<Night> nights() {
      return line.nights();
    }
  }

  @Override
  public Records read(Rows rows) {
    RecordedLine recorded =
        line == null ? RecordedLine.of(List.of()) : RecordedLine.read(rows, suite, line, batchId);
    return new Records(
        SuiteTable.VERSIONS.hasAny(rows, suite),
        recorded,
        IssueTable.of(rows, suite),
        line == null || recorded.nights().stream().anyMatch(Night::whole)
            ? List.of()
            : BatchSize.usual(rows, suite, line, batchId));
  }
}
