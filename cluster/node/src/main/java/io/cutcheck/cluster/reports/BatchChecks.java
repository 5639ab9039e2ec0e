package io.cutcheck.cluster.reports;

import io.cutcheck.cluster.catalog.BatchTable.Rejected;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.common.Unavailable;
import java.util.List;
import java.util.Optional;

/**
 * Runs of a batch and their checks against one version, as they were read.
 *
 * @param checks in the order of the runs
 */
record BatchChecks(
    NamedSuite suite,
    List<String> runs,
    List<Optional<CheckEntry>> checks,
    List<Rejected> rejected) {
  /** Of the whole batch. */
  static BatchChecks read(Catalog catalog, String batch, NamedSuite suite) throws Unavailable {
    List<String> runs = catalog.batches().runs(batch);
    return read(catalog, suite, runs, catalog.batches().rejected(batch, runs));
  }

  static BatchChecks read(
      Catalog catalog, NamedSuite suite, List<String> runs, List<Rejected> rejected)
      throws Unavailable {
    List<CheckId> ids = runs.stream().map(run -> new CheckId(run, suite.storedName())).toList();
    return new BatchChecks(suite, runs, catalog.checks().readAll(ids), rejected);
  }
}
