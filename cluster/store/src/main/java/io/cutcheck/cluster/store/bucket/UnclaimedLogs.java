package io.cutcheck.cluster.store.bucket;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.RetentionPolicy;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Watches logs that neither a record nor a listed manifest names. Once a catalog has lost runs, only
 * listings tell an abandoned upload from such a run, and any number of them may be wrong. So the
 * logs stay until every look for a whole retention time has found them unclaimed.
 */
final class UnclaimedLogs {
  private static final int MOST_WATCHED = 100_000;

  /** For each key, the cluster's clock when it was first seen. */
  private record Sightings(long session, Map<String, Long> since) {}

  private final Catalog catalog;
  private final RetentionPolicy retention;
  private final Map<String, Sightings> byRun = new ConcurrentHashMap<>();

  UnclaimedLogs(Catalog catalog, RetentionPolicy retention) {
    this.catalog = catalog;
    this.retention = retention;
  }

  /** Takes the keys of all that the run has of them now, and returns those that must stay. */
  Set<String> spared(String run, List<String> keys) throws Unavailable {
    if (keys.isEmpty()) {
      byRun.remove(run);
      return Set.of();
    }
    long session = catalog.session();
    long now = catalog.clock().now();
    Map<String, Long> earlier =
        byRun.get(run) instanceof Sightings old && old.session() == catalog.session()
            ? old.since()
            : Map.of();
    var since = new HashMap<String, Long>();
    var spared = new HashSet<String>();
    for (String key : keys) {
      since.put(key, earlier.getOrDefault(key, now));
      if (!retention.isOver(since.get(key), now)) {
        spared.add(key);
      }
    }
    if (byRun.size() >= MOST_WATCHED) {
      byRun.clear();
    }
    byRun.put(run, new Sightings(session, since));
    return spared;
  }
}
