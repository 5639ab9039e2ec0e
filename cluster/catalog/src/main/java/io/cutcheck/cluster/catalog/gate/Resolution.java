package io.cutcheck.cluster.catalog.gate;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import java.util.List;

/**
 * A person's word that a bug is fixed on a line.
 *
 * @param afterNight the number of the line's last night at the time
 * @param fingerprints the ids of those that it closes, in every wording
 */
public record Resolution(long afterNight, List<String> fingerprints) {
  /** By bare suite name, line, that number and the issue. */
  private static final Table<Resolution> ALL = new Table<>("resolution", Resolution.class);

  /** Those made after the nights with the numbers from one up to, and without, another. */
  public static List<Resolution> between(
      Rows rows, String suite, String line, long from, long before) {
    Key all = ALL.key(suite, line);
    return ALL.between(rows, all.with(from), all.with(before)).map(Table.Entry::value).toList();
  }

  void store(Transaction tx, String suite, String line, String issue) {
    ALL.put(tx, this, suite, line, afterNight, issue);
  }
}
