package io.cutcheck.cluster.catalog.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.Counter;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.common.NameRule;
import java.util.zip.CRC32C;

/**
 * Counts the runs in a range of names without walking them, like one level of an indexable skip
 * list. By its hash, about one name in 1,000 is a landmark, and so is the end. Each has the number
 * of runs after the landmark before it, up to itself.
 */
public final class NameCounts {
  /** A prime, since numbered names may never reach some values of a CRC's low bits. */
  private static final int NAMES_A_LANDMARK = 1021;

  private static final String END = NameRule.BEYOND;

  /** By the landmark. */
  private static final Counter COUNTS = new Counter("run-landmark");

  private NameCounts() {}

  public static long withPrefix(Rows rows, String prefix) {
    if (prefix.compareTo(END) >= 0) {
      return 0;
    }
    String beyond = prefix + NameRule.BEYOND;
    String first = landmarkFrom(rows, prefix);
    String last = landmarkFrom(rows, beyond);
    long between = COUNTS.within(rows, first, last).mapToLong(Table.Entry::value).sum();
    return between - COUNTS.get(rows, first) + walk(rows, prefix, first) - walk(rows, beyond, last);
  }

  /** Comes before the run's row is first written. */
  static void add(Transaction tx, String name) {
    String next = landmarkFrom(tx, name);
    if (isLandmark(name)) {
      long later = walk(tx, name, next);
      COUNTS.set(tx, COUNTS.get(tx, next) - later + 1, name);
      COUNTS.set(tx, later, next);
    } else {
      COUNTS.add(tx, 1, next);
    }
  }

  static void remove(Transaction tx, String name) {
    long handedOn = 0;
    if (isLandmark(name)) {
      handedOn = COUNTS.get(tx, name);
      COUNTS.set(tx, 0, name);
    }
    COUNTS.add(tx, handedOn - 1, landmarkFrom(tx, name));
  }

  private static boolean isLandmark(String name) {
    var hash = new CRC32C();
    hash.update(name.getBytes(UTF_8));
    return hash.getValue() % NAMES_A_LANDMARK == 0;
  }

  private static String landmarkFrom(Rows rows, String name) {
    return COUNTS.within(rows, name, END).findFirst().map(it -> it.text(0)).orElse(END);
  }

  /** Both ends are included. */
  private static long walk(Rows rows, String first, String last) {
    return rows.stream(RunTable.RUNS.key(first), RunTable.RUNS.key(last).end()).count();
  }
}
