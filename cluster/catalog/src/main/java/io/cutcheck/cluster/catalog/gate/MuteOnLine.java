package io.cutcheck.cluster.catalog.gate;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import java.util.List;

/**
 * The rates that a mute lacks of one line, and takes from its nights. They are stored with the next
 * night, since the gate loses sight of old ones.
 *
 * @param mutedAt the block that set the mute. The rates say nothing of another
 * @param hadIssue whether they are from before the mute. Else 3.1 has stored those of the first
 *     nights after it
 */
public record MuteOnLine(
    String issue, long mutedAt, boolean hadIssue, List<IssueRow.MutedFailure> rates) {
  /** By bare suite name, line and issue. */
  private static final Table<MuteOnLine> ALL = new Table<>("mute-on-line", MuteOnLine.class);

  public static List<MuteOnLine> of(Rows rows, String suite, String line) {
    return ALL.values(rows, suite, line).toList();
  }

  void store(Transaction tx, String suite, String line) {
    ALL.put(tx, this, suite, line, issue);
  }
}
