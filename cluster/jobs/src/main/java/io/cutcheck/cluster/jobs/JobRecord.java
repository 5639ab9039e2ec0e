package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.job.JobInputs;
import io.cutcheck.cluster.catalog.job.JobRequest;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.Pack;
import java.util.Optional;

/**
 * All that a node or a worker needs to work on a check, from one state of the catalog.
 *
 * @param logs the file that has the run's logs, or null while they are lost
 * @param suiteId that of the suite's version, or zero for an ad-hoc query
 * @param inputs null if a keeper of 4.0 has read the record
 */
public record JobRecord(RunRow run, FileRow logs, CheckRow check, long suiteId, JobInputs inputs) {
  /** Empty if there is no such check. */
  public record Read(CheckId id) implements Query<Optional<JobRecord>>, JobRequest {
    @Override
    public Optional<JobRecord> read(Rows rows) {
      return of(rows, id);
    }

    @Override
    public boolean isAbout(CheckId granted) {
      return id.equals(granted);
    }
  }

  static Optional<JobRecord> of(Rows rows, CheckId id) {
    return CheckTable.get(rows, id).map(check -> of(rows, check));
  }

  public static JobRecord of(Rows rows, CheckRow check) {
    CheckId id = check.id();
    RunRow run = RunTable.find(rows, id.run(), id.runId()).orElseThrow();
    return new JobRecord(
        run,
        run.isLost() ? null : FileTable.locate(rows, run.logs()).file(),
        check,
        id.isAdHoc() ? 0 : SuiteTable.resolve(rows, id.name()).orElseThrow().id(),
        JobInputs.of(rows, run, check));
  }

  /** As of the node's own position, which will do for whatever a compare-and-set guards. */
  public static Optional<JobRecord> recent(Catalog catalog, CheckId id) throws Unavailable {
    return catalog.readRecent(new Read(id));
  }

  public JobRecord with(JobInputs known) {
    return new JobRecord(run, logs, check, suiteId, known);
  }

  /** False if they are a namesake's. Where the record does not say, the catalog decides. */
  public boolean mayBeOf(JobInputs computedFrom) {
    return inputs == null || inputs.equals(computedFrom);
  }

  public CheckId id() {
    return check.id();
  }

  /** Null if no job is left to do. */
  public JobClaim claim() {
    return check.claim();
  }

  /** Whether an upload's answer waits for this job to validate the run. */
  boolean isAwaited() {
    return claim().origin() == JobOrigin.AWAITED && !run.isValidated();
  }

  boolean hasSmallLogs() {
    return logs != null && run.logs().blob().bytes() <= Pack.MOST_BYTES_A_PART;
  }
}
