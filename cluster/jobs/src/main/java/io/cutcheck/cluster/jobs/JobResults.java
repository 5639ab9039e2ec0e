package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.job.Validation;
import io.cutcheck.query.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** Where a job's verdicts go: into the store and the catalog, or from a worker to a node. */
public interface JobResults {
  /** Offering the result again would not help, so its job goes back at once. */
  final class Undeliverable extends IOException {
    public Undeliverable(String message, Throwable cause) {
      super(message, cause);
    }
  }

  /** For how long a finished result is worth offering again, before its job goes back. */
  Duration patience();

  /** The verdicts so far. One that failed, and has been asked for again, is {@code running}. */
  Optional<Report> stored(CheckRow check) throws IOException;

  /**
   * Adds the report's final verdicts to the check, unless its run has gone.
   *
   * @param before the job as it was when the attempt began
   * @param validation what the attempt has found of the run, unless that is recorded. Or null
   */
  void deliver(JobRecord before, Report result, Validation validation)
      throws IOException, InterruptedException;
}
