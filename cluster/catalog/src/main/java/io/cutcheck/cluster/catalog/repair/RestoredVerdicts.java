package io.cutcheck.cluster.catalog.repair;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.ResultRow;
import io.cutcheck.cluster.catalog.batch.ResultTable;
import io.cutcheck.cluster.catalog.batch.Totals;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.Findings;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.queue.Checkpoints;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.suite.SuiteRow;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Takes the verdicts out of rows that come from a backup, since anybody may have written that file.
 * Stored runs are checked again. Expired ones can't be, so their results have failed, like those of
 * lost logs.
 */
public final class RestoredVerdicts {
  private static final int ROWS_A_STEP = 500;

  private RestoredVerdicts() {}

  /**
   * Does a part of the work.
   *
   * @param from what the last step returned, or at first {@link Key#EMPTY}
   * @return empty when all is done
   */
  public static Optional<Key> drop(Transaction tx, Key from) {
    // In the order of their names, which puts the checks before the results that follow them.
    return step(tx, CheckTable.CHECKS, from, check -> reopen(tx, check.value()))
        .or(() -> step(tx, Checkpoints.CHECKPOINTS, from, saved -> forget(tx, saved.value())))
        .or(() -> step(tx, ResultTable.FAILURES, from, failure -> tx.write(failure.key(), null)))
        .or(() -> step(tx, ResultTable.RESULTS, from, result -> fail(tx, result)))
        .or(() -> step(tx, SuiteTable.VERSIONS, from, version -> rehash(tx, version)))
        .or(() -> step(tx, ResultTable.TOTALS, from, totals -> recount(tx, totals)));
  }

  private static <V> Optional<Key> step(
      Transaction tx, Table<V> table, Key from, Consumer<Table.Entry<V>> work) {
    Key start = Collections.max(List.of(from, table.key()));
    List<Table.Entry<V>> page =
        table.between(tx, start, table.key().end()).limit(ROWS_A_STEP).toList();
    page.forEach(work);
    return page.isEmpty() ? Optional.empty() : Optional.of(page.getLast().key().successor());
  }

  private static void reopen(Transaction tx, CheckRow old) {
    RunRow run = RunTable.find(tx, old.id().run(), old.id().runId()).orElseThrow();
    CheckRow check = old.with(null, Findings.none(old.statuses().length())).with((JobClaim) null);
    if (run.isLost()) {
      check = check.with(check.results().failed());
    } else if (old.cancellation().value()) {
      // A cancellation has stopped only the questions that were open.
      var letters = new StringBuilder();
      old.statuses()
          .chars()
          .forEach(
              was ->
                  letters.append(
                      Results.isFinal(was) || Character.toLowerCase(was) == Results.RUNNING
                          ? Results.RUNNING
                          : Results.CANCELLED));
      check = check.with(check.results().withStatuses(letters.toString()));
    }
    if (check.needsJob()) {
      check = check.with(JobClaim.of(JobOrigin.BACKGROUND));
    }
    CheckTable.put(tx, run, check);
  }

  /** No job could ever run for a hash that is not its suite's. */
  private static void rehash(Transaction tx, Table.Entry<SuiteRow> version) {
    SuiteRow old = version.value();
    if (old.hash() != null) {
      String hash = SuiteRow.hashOf(SuiteTable.text(tx, old.version()).orElseThrow());
      SuiteTable.VERSIONS.put(
          tx,
          new SuiteRow(old.version(), old.id(), old.questions(), hash),
          version.text(0),
          version.text(1));
    }
  }

  private static void forget(Transaction tx, Checkpoints.Checkpoint saved) {
    Checkpoints.remove(tx, saved.job().runId(), saved.key());
  }

  private static void recount(Transaction tx, Table.Entry<Totals> row) {
    Totals totals = Totals.none(row.text(1));
    for (ResultRow result :
        (Iterable<ResultRow>)
            ResultTable.RESULTS.values(tx, row.number(0), row.text(1))::iterator) {
      totals = totals.plus(result.results().statuses(), List.of(), 1);
    }
    ResultTable.TOTALS.put(tx, totals, row.number(0), row.text(1));
  }

  private static void fail(Transaction tx, Table.Entry<ResultRow> row) {
    Results results = row.value().results();
    if (results.anyFinal()) {
      Results none = Results.running(results.statuses().length()).failed();
      String batch = BatchTable.BY_ID.get(tx, row.number(0)).orElseThrow();
      var result =
          new ResultRow(row.value().run(), none, false, List.of(), !row.value().needsAttention());
      ResultTable.put(tx, batch, row.text(1), result, List.of());
    }
  }
}
