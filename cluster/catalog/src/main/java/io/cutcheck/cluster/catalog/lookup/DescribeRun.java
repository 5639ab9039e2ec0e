package io.cutcheck.cluster.catalog.lookup;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.queue.ValidationJob;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A run with the state of its checks. */
public record DescribeRun(String name) implements Query<Optional<DescribeRun.Description>> {
  /**
   * @param runningQueries the keys of its unfinished ad-hoc queries
   */
  public record Description(RunOutline run, List<CheckState> checks, List<String> runningQueries) {}

  /**
   * @param suite as clients know it
   * @param job null if none is left
   */
  public record CheckState(String suite, boolean finished, boolean cancelled, CheckId job) {}

  @Override
  public Optional<Description> read(Rows rows) {
    return RunTable.shown(rows, name).map(run -> describe(rows, run));
  }

  private static Description describe(Rows rows, RunRow run) {
    var checks = new ArrayList<CheckState>();
    var queries = new ArrayList<String>();
    CheckTable.of(rows, run.id())
        .forEach(
            check -> {
              if (check.id().isSuite()) {
                checks.add(stateOf(rows, check));
              } else if (check.hasJob() && !ValidationJob.is(check.id())) {
                queries.add(check.id().key());
              }
            });
    return new Description(RunOutline.of(rows, run, run.tags()), checks, queries);
  }

  private static CheckState stateOf(Rows rows, CheckRow check) {
    return new CheckState(
        SuiteTable.displayName(rows, check.id().name()),
        check.isFinal(),
        check.results().any(Results.CANCELLED),
        check.hasJob() ? check.id() : null);
  }
}
