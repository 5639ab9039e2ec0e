package io.cutcheck.cluster.catalog.queue;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.cluster.FailedRows;
import java.util.List;

/** Raises an alarm, for a minute, for each job whose rows the queue could not read. */
public record ReportUnreadableJobs(List<CheckId> jobs) implements Command<Void> {
  @Override
  public Void apply(Transaction tx) {
    for (CheckId job : jobs) {
      FailedRows.note(
          tx,
          Key.EMPTY.with("job").with(job.toString()),
          "the rows of the job %s can't be read; it is looked at again later".formatted(job));
    }
    return null;
  }
}
