package io.cutcheck.cluster.catalog.lookup;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.check.Alarms;
import io.cutcheck.cluster.catalog.cluster.FailedRows;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.catalog.cluster.ReceiptAlarm;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.List;
import java.util.stream.Stream;

/** What the catalog adds to the nodes' own words about the cluster. */
public record ClusterOverview() implements Query<ClusterOverview.Figures> {
  /**
   * How many runs and files are stored, how many jobs are open, the checks for which two results
   * have differed, and the rows that fail.
   */
  public record Figures(long runs, long files, long jobs, List<String> alarms, int formatLevel) {}

  @Override
  public Figures read(Rows rows) {
    return new Figures(
        RunTable.count(rows),
        FileTable.count(rows),
        CheckTable.backlog(rows),
        Stream.of(
                new ReceiptAlarm.Read().read(rows).map(ReceiptAlarm::message).stream().toList(),
                Alarms.all(rows),
                FailedRows.alarms(rows))
            .flatMap(List::stream)
            .toList(),
        HistoryTable.level(rows));
  }
}
