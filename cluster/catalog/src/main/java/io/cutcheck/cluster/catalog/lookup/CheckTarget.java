package io.cutcheck.cluster.catalog.lookup;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.suite.SuiteRow;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import java.util.Optional;

/**
 * What a call that asks for a check would find now, so that a node can refuse it before any work.
 * Its command looks again.
 *
 * @param run null if the call names none, and so with the other two
 */
public record CheckTarget(String run, String batch, String suite)
    implements Query<CheckTarget.Target> {
  /**
   * @param run null if there is none of that name
   * @param version the exact name of the version that would be asked, or null if there is none
   * @param displayName that version's
   */
  public record Target(RunRow run, boolean hasBatch, String version, String displayName) {
    /** How to name the version that the command has asked, which may be a later one. */
    public String nameOf(String asked) {
      return asked.equals(version) ? displayName : asked;
    }
  }

  @Override
  public Target read(Rows rows) {
    Optional<String> version =
        Optional.ofNullable(suite)
            .flatMap(name -> BatchTable.suiteToAsk(rows, batch, name))
            .map(SuiteRow::version);
    return new Target(
        run == null ? null : RunTable.shown(rows, run).orElse(null),
        batch != null && BatchTable.BATCHES.has(rows, batch),
        version.orElse(null),
        version.map(exact -> SuiteTable.displayName(rows, exact)).orElse(null));
  }
}
