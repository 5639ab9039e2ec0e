package io.cutcheck.cluster.catalog.gate;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.AuditTrail;
import io.cutcheck.cluster.catalog.call.Call;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Makes an issue a part of another, or takes it out again. It answers false, and merges nothing, if
 * the other is itself or a part of it.
 *
 * @param fingerprints those that the caller has seen the issues with, by their ids
 * @param merge null to take it out
 */
public record MergeIssue(
    Call call,
    String suite,
    String id,
    Map<String, List<String>> fingerprints,
    IssueRow.Merge merge)
    implements Command<Boolean> {
  @Override
  public Boolean apply(Transaction tx) {
    IssueTable.join(tx, suite, fingerprints);
    IssueRow old = IssueTable.joined(tx, suite, id);
    var passed = new HashSet<String>();
    for (IssueRow.Merge next = merge; next != null && passed.add(next.into()); ) {
      next = IssueTable.joined(tx, suite, next.into()).merge().value();
    }
    if (passed.contains(id)) {
      return false;
    }
    var merged = old.merge().set(tx, call, merge, "the merge of the issue " + id);
    IssueTable.put(tx, suite, new IssueRow(id, old.fingerprints(), old.mute(), merged));
    if (!Objects.equals(merge, old.merge().value())) {
      AuditTrail.note(tx, call, merge == null ? "unmerge issue" : "merge issue", suite + "/" + id);
    }
    return true;
  }
}
