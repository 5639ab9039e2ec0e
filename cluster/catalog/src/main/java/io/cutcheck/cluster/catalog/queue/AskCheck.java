package io.cutcheck.cluster.catalog.queue;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.check.CheckRequesters;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.suite.SuiteRow;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Has a stored run checked against a suite. No batch has asked for that, so none is judged by it.
 * The answer is empty if there is no such run or suite.
 */
public record AskCheck(Call call, String run, String suite) implements Command<Optional<CheckRow>> {
  @Override
  public Optional<CheckRow> apply(Transaction tx) {
    RunRow stored = RunTable.shown(tx, run).orElse(null);
    SuiteRow version = SuiteTable.resolve(tx, suite).orElse(null);
    if (stored == null || version == null) {
      return Optional.empty();
    }
    RunTable.touch(tx, call, stored);
    BatchTable.keepRun(tx, stored.batches());
    Supplier<JobClaim> claim = () -> JobClaim.of(JobOrigin.BACKGROUND);
    return Optional.of(
        CheckTable.ask(
            tx,
            call,
            CheckRequesters.THE_RUN,
            stored,
            CheckTable.getOrUnasked(tx, stored, version),
            claim));
  }
}
