package io.cutcheck.previous.reports;

import io.cutcheck.previous.catalog.BatchTable.Contents;
import io.cutcheck.previous.catalog.BatchTable.Rejected;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckEntry;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.cluster.common.Unavailable;
import java.util.HashMap;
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
  private static final int LISTINGS = 8;

  /**
   * Of the whole batch, as it was at one time. A run that was deleted meanwhile has lost its check,
   * and another may have its name or its place.
   */
  static BatchChecks read(Catalog catalog, String batch, NamedSuite suite) throws Unavailable {
    var checks = new HashMap<String, Optional<CheckEntry>>();
    for (int listing = 0; listing < LISTINGS; listing++) {
      Contents all = catalog.batches().contents(batch);
      checks.keySet().retainAll(Set.copyOf(all.runs()));
      List<String> unread = all.runs().stream().filter(run -> !checks.containsKey(run)).toList();
      List<Optional<CheckEntry>> found = read(catalog, suite, unread).checks();
      IntStream.range(0, unread.size()).forEach(at -> checks.put(unread.get(at), found.get(at)));
      if (unread.isEmpty() || Set.copyOf(catalog.batches().runs(batch)).containsAll(unread)) {
        List<Optional<CheckEntry>> ordered = all.runs().stream().map(checks::get).toList();
        return new BatchChecks(suite, all.runs(), ordered, all.rejected(), all.warnings());
      }
    }
    throw new Unavailable("the runs of batch " + batch + " keep being replaced");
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
