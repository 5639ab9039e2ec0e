package io.cutcheck.cluster.reports;

import io.cutcheck.cluster.catalog.BatchTable.Contents;
import io.cutcheck.cluster.catalog.BatchTable.Rejected;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.common.Unavailable;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Runs of a batch and their checks against one version, as they were read.
 *
 * @param checks in the order of the runs
 * @param warnings by run, those of its repeated upload
 */
record BatchChecks(
    NamedSuite suite,
    List<String> runs,
    List<Optional<CheckEntry>> checks,
    List<Rejected> rejected,
    Map<String, List<String>> warnings) {
  /** Of the whole batch. */
  static BatchChecks read(Catalog catalog, String batch, NamedSuite suite) throws Unavailable {
    Contents all = catalog.batches().contents(batch);
    List<Optional<CheckEntry>> checks = read(catalog, suite, all.runs()).checks();
    return new BatchChecks(suite, all.runs(), checks, all.rejected(), all.warnings());
  }

  /** Without what the batch knows of their uploads. */
  static BatchChecks read(Catalog catalog, NamedSuite suite, List<String> runs) throws Unavailable {
    List<CheckId> ids = runs.stream().map(run -> new CheckId(run, suite.storedName())).toList();
    return new BatchChecks(suite, runs, catalog.checks().readAll(ids), List.of(), Map.of());
  }

  /** Of the runs that have these checks. */
  static BatchChecks of(NamedSuite suite, List<CheckEntry> checks) {
    List<String> runs = checks.stream().map(check -> check.id().run()).toList();
    return new BatchChecks(
        suite, runs, checks.stream().map(Optional::of).toList(), List.of(), Map.of());
  }
}
