package io.cutcheck.cluster.catalog.run;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.common.Sha256;
import java.util.stream.Stream;

/** Finds the runs that have a tag, as their own or in any batch that stores them. */
public final class TagIndex {
  /** By the hash of key and value, the run's name, and the batch's id or zero. */
  private static final Table<Boolean> TAGGED = new Table<>("run-tag", Boolean.class);

  private static final int HASH_DIGITS = 32;

  private TagIndex() {}

  /**
   * @param batchId zero for the run's own tags
   */
  public static void update(Transaction tx, String run, long batchId, Tags old, Tags tags) {
    if (!old.values().equals(tags.values())) {
      old.values().forEach((key, value) -> TAGGED.delete(tx, hash(key, value), run, batchId));
      tags.values().forEach((key, value) -> TAGGED.put(tx, true, hash(key, value), run, batchId));
    }
  }

  /**
   * Their names, in order.
   *
   * @param after null to start with the first
   */
  public static Stream<String> runs(Rows rows, String key, String value, String after) {
    return TAGGED.after(rows, after, hash(key, value)).map(entry -> entry.text(1)).distinct();
  }

  public static boolean has(Rows rows, String run, String key, String value) {
    return TAGGED.hasAny(rows, hash(key, value), run);
  }

  private static String hash(String key, String value) {
    return Sha256.of(Key.EMPTY.with(key, value).bytes()).hash().substring(0, HASH_DIGITS);
  }
}
