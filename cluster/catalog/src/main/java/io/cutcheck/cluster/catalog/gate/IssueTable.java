package io.cutcheck.cluster.catalog.gate;

import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Each suite's issues. A fingerprint stays with the issue that it first joined. */
public final class IssueTable {
  /** Every digest reads all of its suite's, so they have a limit. Further ones are not stored. */
  private static final int MOST_FINGERPRINTS = 100_000;

  /** By bare suite name and id. */
  private static final Table<IssueRow> ISSUES = new Table<>("issue", IssueRow.class);

  private IssueTable() {}

  /** Each suite's, by its bare name. */
  public static Stream<Table.Entry<IssueRow>> all(Rows rows) {
    return ISSUES.scan(rows);
  }

  public static List<IssueRow> of(Rows rows, String suite) {
    return ISSUES.values(rows, suite).toList();
  }

  public static void put(Transaction tx, String suite, IssueRow issue) {
    ISSUES.put(tx, issue, suite, issue.id());
  }

  static Optional<IssueRow> get(Rows rows, String suite, String id) {
    return ISSUES.get(rows, suite, id);
  }

  /** One that {@link #join} has just been given. */
  static IssueRow joined(Rows rows, String suite, String id) {
    return get(rows, suite, id)
        .orElseThrow(
            () ->
                Refusal.busy(
                    "the issue %s has just joined another, or %s has %d fingerprints"
                        .formatted(id, suite, MOST_FINGERPRINTS)));
  }

  /** Gives each issue those of its fingerprints that no issue has yet. */
  static void join(Transaction tx, String suite, Map<String, ? extends Collection<String>> issues) {
    Set<String> taken = new HashSet<>();
    ISSUES.values(tx, suite).forEach(issue -> taken.addAll(issue.fingerprints()));
    for (var issue : new TreeMap<>(issues).entrySet()) {
      var free = new ArrayList<String>();
      for (String fingerprint : issue.getValue()) {
        if (taken.size() < MOST_FINGERPRINTS && taken.add(fingerprint)) {
          free.add(fingerprint);
        }
      }
      if (!free.isEmpty()) {
        String id = issue.getKey();
        IssueRow old = get(tx, suite, id).orElse(IssueRow.of(id, List.of(), null, null));
        free.addAll(0, old.fingerprints());
        put(tx, suite, new IssueRow(id, free, old.mute(), old.merge()));
      }
    }
  }
}
