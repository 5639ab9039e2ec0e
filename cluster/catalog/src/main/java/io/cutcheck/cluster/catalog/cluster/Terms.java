package io.cutcheck.cluster.catalog.cluster;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import java.time.Duration;
import java.util.List;

/**
 * Where the cluster keeps its files, and what its nodes have promised of them.
 *
 * @param version rises with each change
 * @param storeId marks the disks that hold this cluster's files. Empty until a node has chosen one
 * @param location {@link #DISKS} or a bucket's address. Empty until a node has said which
 * @param passedRetentionMillis the same as {@code retentionMillis}, for runs that have passed
 */
public record Terms(
    long version,
    String storeId,
    String location,
    List<Promise> copies,
    List<Promise> retentionMillis,
    List<Promise> passedRetentionMillis) {
  public static final String DISKS = "the nodes' disks";
  public static final Terms NONE = new Terms(0, "", "", List.of(), List.of(), List.of());

  private static final Table<Terms> TERMS = new Table<>("terms", Terms.class);

  /**
   * One value of a setting.
   *
   * @param nodes a few of those that were last started with it
   * @param withdrawn a few of those that once promised as much, and were since started with less
   */
  public record Promise(long value, List<String> nodes, List<String> withdrawn) {}

  public static Terms read(Rows rows) {
    return TERMS.get(rows, "").orElse(NONE);
  }

  /** The most copies of each run that a node has promised, or 0 if none has. */
  public int mostCopies() {
    return (int) copies.stream().mapToLong(Promise::value).max().orElse(0);
  }

  /** For a watch. */
  public static Key key() {
    return TERMS.key();
  }

  /** Stores these as the next version. Runs are then kept for the longest time promised. */
  public void write(Transaction tx) {
    long next = read(tx).version + 1;
    TERMS.put(
        tx, new Terms(next, storeId, location, copies, retentionMillis, passedRetentionMillis), "");
    retentionMillis.stream()
        .mapToLong(Promise::value)
        .max()
        .ifPresent(millis -> ClusterState.setRetention(tx, Duration.ofMillis(millis)));
    passedRetentionMillis.stream()
        .mapToLong(Promise::value)
        .max()
        .ifPresent(millis -> ClusterState.setPassedRetention(tx, Duration.ofMillis(millis)));
  }

  public Terms withPromises(
      List<Promise> ofCopies, List<Promise> ofRetention, List<Promise> ofPassed) {
    return new Terms(version, storeId, location, ofCopies, ofRetention, ofPassed);
  }

  public Terms withStore(String id, String where) {
    return new Terms(version, id, where, copies, retentionMillis, passedRetentionMillis);
  }
}
