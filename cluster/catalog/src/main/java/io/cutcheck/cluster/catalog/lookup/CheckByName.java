package io.cutcheck.cluster.catalog.lookup;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A run with one of its checks. The answer is empty if there is no such run.
 *
 * @param name a check's. A suite's bare name stands for the last edit that the run was checked
 *     against, or else for the newest such draft
 */
public record CheckByName(String run, String name) implements Query<Optional<CheckByName.Found>> {
  /**
   * @param check null if the run has none of that name
   */
  public record Found(RunRow run, CheckRow check) {}

  /** The same for those of several runs that have such a check. */
  public record OfRuns(List<String> runs, String name) implements Query<List<Found>> {
    @Override
    public List<Found> read(Rows rows) {
      return runs.stream()
          .flatMap(run -> new CheckByName(run, name).read(rows).stream())
          .filter(found -> found.check != null)
          .toList();
    }
  }

  @Override
  public Optional<Found> read(Rows rows) {
    return RunTable.shown(rows, run).map(row -> new Found(row, check(rows, row).orElse(null)));
  }

  private Optional<CheckRow> check(Rows rows, RunRow row) {
    Comparator<String> preferredLast =
        Comparator.<String>comparingInt(exact -> SuiteVersion.parse(exact).orElseThrow().number())
            .thenComparingLong(exact -> SuiteTable.resolve(rows, exact).orElseThrow().id());
    return CheckTable.CHECKS
        .get(rows, row.id(), name)
        .or(
            () ->
                CheckTable.ofSuite(rows, row.id(), name)
                    .max(Comparator.comparing(check -> check.id().name(), preferredLast)));
  }
}
