package io.cutcheck.cluster.catalog.gate;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * A person's word that a bug is fixed on a line. None replaces another.
 *
 * @param afterNight the number of the line's last night at the time
 * @param fingerprints the ids of those that it closes, in every wording
 * @param at the position of the call that made it; zero if 4.0 has stored it
 */
public record Resolution(long afterNight, List<String> fingerprints, long at) {
  /** Stands for the lines that had no night yet, when an issue was resolved on every line. */
  static final String FURTHER_LINES = "";

  /** By bare suite name, line, that number, the issue and, since 4.1, that position. */
  private static final Table<Resolution> ALL = new Table<>("resolution", Resolution.class);

  /** Whether the night was begun later. Any other may have run the code from before the fix. */
  public boolean precedes(Night night) {
    return at == 0 || night.begunAt() > at;
  }

  /**
   * All of a line's, the oldest first. Of those before the night with the number {@code from}, only
   * the last that has a fingerprint lists it.
   */
  public static List<Resolution> of(Rows rows, String suite, String line, long from) {
    List<Table.Entry<Resolution>> own = ALL.scan(rows, suite, line).toList();
    var calls = new HashSet<List<Object>>();
    own.forEach(it -> calls.add(callOf(it)));
    var all = new ArrayList<Resolution>();
    ALL.scan(rows, suite, FURTHER_LINES)
        .filter(it -> !calls.contains(callOf(it)))
        .forEach(it -> all.add(it.value()));
    own.forEach(it -> all.add(it.value()));
    var listed = new HashSet<String>();
    all.reversed().replaceAll(it -> it.afterNight < from ? it.without(listed) : it);
    all.removeIf(it -> it.fingerprints.isEmpty());
    return all;
  }

  private static List<Object> callOf(Table.Entry<Resolution> row) {
    return List.of(row.text(3), row.value().at);
  }

  private Resolution without(Set<String> listed) {
    return new Resolution(afterNight, fingerprints.stream().filter(listed::add).toList(), at);
  }

  void store(Transaction tx, String suite, String line, String issue) {
    var all = new TreeSet<>(fingerprints);
    ALL.get(tx, suite, line, afterNight, issue, at).ifPresent(it -> all.addAll(it.fingerprints));
    ALL.put(
        tx, new Resolution(afterNight, List.copyOf(all), at), suite, line, afterNight, issue, at);
  }
}
