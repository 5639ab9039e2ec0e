package io.cutcheck.cluster.catalog.queue;

import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Setting;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRequesters;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.Findings;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.run.RunRow;

/**
 * Sees that an unvalidated run always has a job. If it was sent without a suite, or its checks are
 * cancelled, that is an ad-hoc query which is never asked: it goes once the run has been read.
 */
public final class ValidationJob {
  private static final String NAME = CheckId.adHocName("validation");
  private static final String QUESTION = "[validation]\nquery = 'possibly true'\n";

  private ValidationJob() {}

  public static boolean is(CheckId job) {
    return NAME.equals(job.name());
  }

  /** That of a new run's first job. A client that was not told 202 waits for it. */
  public static JobOrigin originOf(RunRow run) {
    return run.isValidated() || run.facts().unvalidated().acknowledged()
        ? JobOrigin.UPLOAD
        : JobOrigin.AWAITED;
  }

  public static void ensure(Transaction tx, RunRow run) {
    if (run.isValidated()
        || run.isLost()
        || CheckTable.of(tx, run.id()).anyMatch(CheckRow::hasJob)) {
      return;
    }
    CheckTable.put(
        tx,
        run,
        new CheckRow(
            new CheckId(run.id(), run.name(), NAME),
            QUESTION,
            JobClaim.of(originOf(run)),
            null,
            Findings.none(1),
            Setting.initially(false),
            CheckRequesters.NONE));
  }

  public static void end(Transaction tx, RunRow run) {
    CheckTable.CHECKS.get(tx, run.id(), NAME).ifPresent(check -> CheckTable.remove(tx, check));
  }
}
