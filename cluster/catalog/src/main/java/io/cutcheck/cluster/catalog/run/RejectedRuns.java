package io.cutcheck.cluster.catalog.run;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Why stored runs were rejected, for the clients that wait for them or ask for their reports. The
 * run has gone, and its name is free. This goes when the name is next used or deleted, or with age.
 */
public final class RejectedRuns {
  /**
   * One such run.
   *
   * @param acknowledged whether a client was told 202. If not, its upload is the only one to ask
   * @param clock the cluster's
   */
  public record Entry(
      long runId, String sha256, JsonNode problems, boolean acknowledged, long clock) {}

  /** By name. */
  public static final Table<Entry> REJECTED = new Table<>("rejected-run", Entry.class);

  /** By whether it was acknowledged, its clock and its name. */
  private static final Table<Boolean> BY_AGE = new Table<>("rejected-run-age", Boolean.class);

  /** By their names, those of these runs whose clients were told 202. */
  public record Acknowledged(List<String> runs) implements Query<Map<String, Entry>> {
    @Override
    public Map<String, Entry> read(Rows rows) {
      var found = new TreeMap<String, Entry>();
      runs.forEach(
          run ->
              REJECTED
                  .get(rows, run)
                  .filter(Entry::acknowledged)
                  .ifPresent(it -> found.put(run, it)));
      return found;
    }
  }

  private RejectedRuns() {}

  static void add(Transaction tx, RunRow run, JsonNode problems) {
    var entry =
        new Entry(
            run.id(),
            run.facts().tar().hash(),
            problems,
            run.facts().unvalidated().acknowledged(),
            ClusterState.clock(tx));
    REJECTED.put(tx, entry, run.name());
    BY_AGE.put(tx, true, kind(entry.acknowledged), entry.clock, run.name());
  }

  public static void forget(Transaction tx, String run) {
    if (REJECTED.get(tx, run).orElse(null) instanceof Entry entry) {
      REJECTED.delete(tx, run);
      BY_AGE.delete(tx, kind(entry.acknowledged), entry.clock, run);
    }
  }

  /** Keys that end in the names of those of one kind from before that reading of the clock. */
  public static Stream<Key> before(Rows rows, boolean acknowledged, long cutoff) {
    Key all = BY_AGE.key(kind(acknowledged));
    return rows.stream(all, all.with(cutoff)).map(Row::key);
  }

  private static long kind(boolean acknowledged) {
    return acknowledged ? 1 : 0;
  }
}
