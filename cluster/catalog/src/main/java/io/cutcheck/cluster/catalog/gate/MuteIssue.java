package io.cutcheck.cluster.catalog.gate;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.AuditTrail;
import io.cutcheck.cluster.catalog.call.Call;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Mutes an issue, or no longer.
 *
 * @param fingerprints those that the caller has seen it with, by the ids of it and its parts
 * @param mute null to unmute
 */
public record MuteIssue(
    Call call, String suite, String id, Map<String, List<String>> fingerprints, IssueRow.Mute mute)
    implements Command<Void> {
  @Override
  public Void apply(Transaction tx) {
    IssueTable.join(tx, suite, fingerprints);
    IssueRow old = IssueTable.joined(tx, suite, id);
    var muted = old.mute().set(tx, call, mute, "the mute of the issue " + id);
    IssueTable.put(tx, suite, new IssueRow(id, old.fingerprints(), muted, old.merge()));
    if (!Objects.equals(mute, old.mute().value())) {
      AuditTrail.note(tx, call, mute == null ? "unmute issue" : "mute issue", suite + "/" + id);
    }
    return null;
  }
}
