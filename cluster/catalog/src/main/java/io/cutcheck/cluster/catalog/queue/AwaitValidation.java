package io.cutcheck.cluster.catalog.queue;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.List;
import java.util.Optional;

/**
 * An upload has come to wait for a stored run's validation, so a job that reads the run goes ahead
 * of the backlog. One that was set aside gets two more attempts. It neither begins nor ends a job,
 * so at worst it costs time.
 */
public record AwaitValidation(String run, long runId) implements Command<Void> {
  private static final int MORE_ATTEMPTS = 2;

  /** Whether it would change anything. */
  public static boolean isDue(Rows rows, RunRow run) {
    return jobToHasten(rows, run).isPresent();
  }

  private static Optional<CheckRow> jobToHasten(Rows rows, RunRow run) {
    List<CheckRow> jobs = CheckTable.of(rows, run.id()).filter(CheckRow::hasJob).toList();
    boolean goesFirst =
        jobs.stream()
            .map(CheckRow::claim)
            .anyMatch(claim -> claim.origin() == JobOrigin.AWAITED && !claim.isSetAside());
    return jobs.stream().findFirst().filter(_ -> !goesFirst && !run.isValidated());
  }

  @Override
  public Void apply(Transaction tx) {
    RunRow stored = RunTable.find(tx, run, runId).orElse(null);
    if (stored != null && jobToHasten(tx, stored).orElse(null) instanceof CheckRow check) {
      JobClaim old = check.claim();
      int attempts = old.attempts() - Math.max(0, old.excessAttempts() + MORE_ATTEMPTS);
      JobClaim claim =
          JobClaim.of(JobOrigin.AWAITED)
              .withAttempts(attempts, old.failure())
              .havingLost(old.lostSeconds());
      CheckTable.put(tx, stored, check.with(claim));
    }
    return null;
  }
}
