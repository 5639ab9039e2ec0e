package io.cutcheck.cluster.gate.history;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.gate.NightTable;
import io.cutcheck.cluster.common.Prefixes;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The failures of some questions that a suite's lines still have, by their recorded nights. Those
 * outlive their batches.
 *
 * @param readable the names of the batches whose nights count
 * @param latest the id of a batch whose own night does not
 */
public record ReadOpenFailures(String suite, List<String> questions, Prefixes readable, long latest)
    implements Query<ReadOpenFailures.Unended> {
  /** For all lines together. */
  private static final int MOST_ENTRIES = 100_000;

  /** By a fingerprint's id and a line, the id of the batch that last had it there. */
  public record Unended(Map<String, Map<String, Long>> batchIds) {}

  @Override
  public Unended read(Rows rows) {
    var found = new TreeMap<String, Map<String, Long>>();
    int left = MOST_ENTRIES;
    for (var lines = NightTable.lines(rows, suite).iterator(); left > 0 && lines.hasNext(); ) {
      String line = lines.next();
      var open = new HashSet<>(questions);
      var nights =
          NightTable.before(rows, suite, line, 0).limit(ReadRecords.MOST_NIGHTS).iterator();
      while (left > 0 && !open.isEmpty() && nights.hasNext()) {
        Night night = nights.next();
        left -= 1 + night.questions().size() + night.failures().size();
        if (night.batchId() != latest && readable.cover(night.batch())) {
          night
              .seen()
              .filter(it -> open.contains(it.question()))
              .map(it -> found.computeIfAbsent(it.fingerprint(), _ -> new TreeMap<>()))
              .forEach(byLine -> byLine.putIfAbsent(line, night.batchId()));
          night.questions().stream()
              .filter(Night.Asked::closed)
              .forEach(it -> open.remove(it.question()));
        }
      }
    }
    return new Unended(found);
  }
}
