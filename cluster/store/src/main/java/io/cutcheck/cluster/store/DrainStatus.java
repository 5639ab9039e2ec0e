package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.Unavailable;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/**
 * How far a drain has come.
 *
 * @param nodes for each draining node, how many runs still count on it as a replica
 * @param mayGo whether there are some, and all of them may be destroyed together
 */
public record DrainStatus(SortedMap<String, Integer> nodes, boolean mayGo) {
  private static final int RUNS_AT_ONCE = 5000;

  /** Reads every run's record. A node is taken off a record only when another has its files. */
  public static DrainStatus read(Catalog catalog) throws Unavailable {
    catalog.catchUp();
    var nodes = new TreeMap<String, Integer>();
    catalog.draining().nodes().forEach(node -> nodes.put(node, 0));
    List<String> names = nodes.isEmpty() ? List.of() : catalog.runs().names();
    for (List<String> some : names.stream().gather(Gatherers.windowFixed(RUNS_AT_ONCE)).toList()) {
      catalog.runs().readAll(some).stream()
          .filter(RunEntry::exists)
          .flatMap(run -> run.record().replicas().stream())
          .forEach(node -> nodes.computeIfPresent(node, (_, runs) -> runs + 1));
    }
    return new DrainStatus(
        nodes, !nodes.isEmpty() && nodes.values().stream().allMatch(runs -> runs == 0));
  }
}
