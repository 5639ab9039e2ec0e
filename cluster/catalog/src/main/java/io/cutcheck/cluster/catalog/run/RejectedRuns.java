package io.cutcheck.cluster.catalog.run;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Why stored runs were rejected, for the clients that wait for them or ask for their reports. The
 * run has gone, and its name is free. This goes when the name is deleted, or with age.
 */
public final class RejectedRuns {
  /**
   * One such run.
   *
   * @param acknowledged whether a client was told 202. If not, its upload is the only one to ask
   * @param clock the cluster's
   * @param setAt the block of its last upload. Zero if 4.0 wrote the row
   * @param replaced whether a later run has had its name. Only a call with its hash then gets it
   */
  public record Entry(
      long runId,
      String sha256,
      JsonNode problems,
      boolean acknowledged,
      long clock,
      long setAt,
      boolean replaced) {
    Entry asReplaced() {
      return new Entry(runId, sha256, problems, acknowledged, clock, setAt, true);
    }
  }

  /** By name and the hash of the tar. */
  public static final Table<Entry> REJECTED = new Table<>("rejected-run", Entry.class);

  /** By whether it was acknowledged, its clock, and those. */
  private static final Table<Boolean> BY_AGE = new Table<>("rejected-run-age", Boolean.class);

  /**
   * The last run of a name that was rejected after its client was told 202.
   *
   * @param sha256 that which it must have, or null for any
   */
  public record Acknowledged(String run, String sha256) implements Query<Optional<Entry>> {
    @Override
    public Optional<Entry> read(Rows rows) {
      return (sha256 == null
              ? REJECTED.values(rows, run).filter(entry -> !entry.replaced)
              : REJECTED.get(rows, run, sha256).stream())
          .filter(Entry::acknowledged)
          .max(Comparator.comparingLong(Entry::runId));
    }
  }

  private RejectedRuns() {}

  public static void add(Transaction tx, RunRow run, JsonNode problems) {
    String hash = run.facts().tar().hash();
    Optional<Entry> told = REJECTED.get(tx, run.name(), hash).filter(Entry::acknowledged);
    boolean isTold = run.facts().unvalidated().acknowledged();
    forget(tx, run.name(), hash);
    var entry =
        new Entry(
            run.id(),
            hash,
            problems,
            isTold || told.isPresent(),
            ClusterState.clock(tx),
            run.setAt(),
            !isTold && told.filter(Entry::replaced).isPresent());
    REJECTED.put(tx, entry, run.name(), hash);
    BY_AGE.put(tx, true, kind(entry.acknowledged), entry.clock, run.name(), hash);
  }

  /** For a run of this name that goes, and was not rejected. */
  public static void replace(Transaction tx, String run) {
    REJECTED
        .values(tx, run)
        .toList()
        .forEach(it -> REJECTED.put(tx, it.asReplaced(), run, it.sha256));
  }

  /** The last block that uploaded a run of this name which was then rejected, or zero. */
  public static long lastSet(Rows rows, String run) {
    return REJECTED
        .values(rows, run)
        .mapToLong(entry -> Math.max(entry.setAt, ClusterState.positionOf(entry.runId)))
        .max()
        .orElse(0);
  }

  public static void forget(Transaction tx, String run) {
    REJECTED.values(tx, run).toList().forEach(entry -> forget(tx, run, entry.sha256));
  }

  /** For one of the keys that {@link #before} gives. */
  public static void forget(Transaction tx, Key place) {
    List<Object> parts = place.parts();
    forget(tx, (String) parts.get(parts.size() - 2), place.lastText());
  }

  private static void forget(Transaction tx, String run, String hash) {
    if (REJECTED.get(tx, run, hash).orElse(null) instanceof Entry entry) {
      REJECTED.delete(tx, run, hash);
      BY_AGE.delete(tx, kind(entry.acknowledged), entry.clock, run, hash);
    }
  }

  /** The places of those of one kind from before that reading of the clock. */
  public static Stream<Key> before(Rows rows, boolean acknowledged, long cutoff) {
    Key all = BY_AGE.key(kind(acknowledged));
    return rows.stream(all, all.with(cutoff)).map(Row::key);
  }

  private static long kind(boolean acknowledged) {
    return acknowledged ? 1 : 0;
  }
}
