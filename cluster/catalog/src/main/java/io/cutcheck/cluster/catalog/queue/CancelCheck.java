package io.cutcheck.cluster.catalog.queue;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.call.Tombstones;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRequesters;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import java.util.List;
import java.util.stream.Stream;

/**
 * Stops what is unfinished of a run's checks, whoever asked for them. Answers how many such checks
 * there are.
 *
 * @param name a check's, or a bare one for every version of that suite
 */
public record CancelCheck(Call call, String run, String name) implements Command<Integer> {
  @Override
  public Integer apply(Transaction tx) {
    RunRow stored = RunTable.shown(tx, run).orElse(null);
    if (stored == null) {
      return 0;
    }
    List<CheckRow> checks = named(tx, stored, name);
    boolean isWanted = checks.stream().anyMatch(it -> !it.isFinal() && it.wishes().anyWants());
    call.replace(tx, 0, isWanted, "the request for the check " + name + " of " + run);
    if (call.undated()) {
      return checks.size(); // It may not overrule a request that is on its way.
    }
    checks.forEach(check -> CheckTable.cancel(tx, call, CheckRequesters.THE_RUN, stored, check));
    if (new CheckId(stored.id(), run, name).isSuite()) {
      // The call that asks for it may still be on its way.
      Tombstones.note(tx, CheckTable.CHECKS.key(stored.id(), name));
    }
    return checks.size();
  }

  private static List<CheckRow> named(Rows rows, RunRow run, String name) {
    return Stream.concat(
            CheckTable.CHECKS.get(rows, run.id(), name).stream(),
            CheckTable.ofSuite(rows, run.id(), name))
        .toList();
  }

  /** The block that last cancelled a check which the run does not have, or zero. */
  static long cancelledAt(Rows rows, RunRow run, String version) {
    return Math.max(
        Tombstones.at(rows, CheckTable.CHECKS.key(run.id(), version)),
        Tombstones.at(rows, CheckTable.CHECKS.key(run.id(), SuiteVersion.bareName(version))));
  }
}
