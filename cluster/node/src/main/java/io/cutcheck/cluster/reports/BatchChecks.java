package io.cutcheck.cluster.reports;

import io.cutcheck.cluster.catalog.BatchTable.Contents;
import io.cutcheck.cluster.catalog.BatchTable.Rejected;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.common.Unavailable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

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
    if (checks.stream().allMatch(Optional::isPresent)) {
      return new BatchChecks(suite, all.runs(), checks, all.rejected(), all.warnings());
    }
    // A run that was deleted meanwhile has lost its check too, and mends no rejection any more.
    Set<String> still = Set.copyOf(catalog.batches().runs(batch));
    int[] kept =
        IntStream.range(0, checks.size())
            .filter(at -> checks.get(at).isPresent() || still.contains(all.runs().get(at)))
            .toArray();
    List<String> runs = IntStream.of(kept).mapToObj(all.runs()::get).toList();
    var rejected = new LinkedHashSet<>(all.rejected());
    if (kept.length < checks.size()) {
      rejected.addAll(catalog.batches().rejected(batch, runs));
    }
    return new BatchChecks(
        suite,
        runs,
        IntStream.of(kept).mapToObj(checks::get).toList(),
        List.copyOf(rejected),
        all.warnings());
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
