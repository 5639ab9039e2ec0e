package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.catalog.gate.IssueTable;
import io.cutcheck.cluster.catalog.gate.MuteOnLine;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.gate.NightTable;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import java.util.ArrayList;
import java.util.List;

/**
 * All that can excuse a batch's failures: a suite's issues, and the line's nights before its own.
 *
 * @param line null for no nights
 */
public record ReadRecords(String suite, String line, long batchId)
    implements Query<ReadRecords.Records> {
  static final int MOST_NIGHTS = 200;

  /** To leave out older nights can only make more failures new. */
  private static final int MOST_ENTRIES = 40_000;

  /**
   * @param exists whether the suite has any version
   * @param nights the oldest first
   * @param otherSuites if none of those nights is whole, those that tell how large the batch should
   *     be, the latest first
   * @param formatLevel the catalog's, or zero if a keeper of 3.0 answers
   */
  public record Records(
      boolean exists,
      List<Night> nights,
      List<IssueRow> issues,
      List<Night> otherSuites,
      List<MuteOnLine> mutes,
      int formatLevel) {
    public Records {
      mutes = mutes == null ? List.of() : mutes;
      otherSuites = otherSuites == null ? List.of() : otherSuites;
    }

    RecordedLine line(String name) {
      return new RecordedLine(name, nights, mutes);
    }
  }

  @Override
  public Records read(Rows rows) {
    var nights = new ArrayList<Night>();
    if (line != null) {
      var earlier = NightTable.before(rows, suite, line, batchId).limit(MOST_NIGHTS).iterator();
      for (int entries = 0; entries < MOST_ENTRIES && earlier.hasNext(); ) {
        nights.add(earlier.next());
        entries += (int) nights.getLast().reported().count() + nights.getLast().questions().size();
      }
    }
    return new Records(
        SuiteTable.VERSIONS.hasAny(rows, suite),
        nights.reversed(),
        IssueTable.of(rows, suite),
        line == null || nights.stream().anyMatch(Night::whole)
            ? List.of()
            : BatchSize.usual(rows, suite, line, batchId),
        line == null ? List.of() : MuteOnLine.of(rows, suite, line),
        HistoryTable.level(rows));
  }
}
