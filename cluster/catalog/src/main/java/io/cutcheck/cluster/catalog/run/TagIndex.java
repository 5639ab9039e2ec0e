package io.cutcheck.cluster.catalog.run;

import io.cutcheck.cluster.catalog.Counter;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.common.Sha256;
import java.util.Map;

/** Finds the runs that have a tag, as their own or in any batch that stores them. */
public final class TagIndex {
  /** How often a run has a tag, by the hash of key and value, and the run's name. */
  private static final Table<Integer> TAGGED = new Table<>("run-tag", Integer.class);

  /** How many runs have it, by that hash. */
  private static final Counter COUNTS = new Counter("tag-count");

  private static final int HASH_DIGITS = 32;

  private TagIndex() {}

  /** The run's own tags have changed, or those that it has in one batch. */
  public static void update(Transaction tx, String run, Tags old, Tags tags) {
    if (!old.values().equals(tags.values())) {
      old.values().forEach((key, value) -> add(tx, hash(key, value), run, -1));
      tags.values().forEach((key, value) -> add(tx, hash(key, value), run, 1));
    }
  }

  private static void add(Transaction tx, String tag, String run, int more) {
    int before = TAGGED.get(tx, tag, run).orElse(0);
    if (before + more == 0) {
      TAGGED.delete(tx, tag, run);
    } else {
      TAGGED.put(tx, before + more, tag, run);
    }
    COUNTS.add(tx, Integer.signum(before + more) - Integer.signum(before), tag);
  }

  /** The prefix of one row for each such run, whose key then ends with its name. */
  public static Key rowsOf(Map.Entry<String, String> tag) {
    return TAGGED.key(hash(tag.getKey(), tag.getValue()));
  }

  public static long count(Rows rows, Map.Entry<String, String> tag) {
    return COUNTS.get(rows, hash(tag.getKey(), tag.getValue()));
  }

  private static String hash(String key, String value) {
    return Sha256.of(Key.EMPTY.with(key, value).bytes()).hash().substring(0, HASH_DIGITS);
  }
}
