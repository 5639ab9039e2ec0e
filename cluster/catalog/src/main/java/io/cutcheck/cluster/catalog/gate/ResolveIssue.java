package io.cutcheck.cluster.catalog.gate;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.AuditTrail;
import io.cutcheck.cluster.catalog.call.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Closes an issue's fingerprints, and ends its mute, which would excuse their return. It answers
 * false, and changes nothing, if the line has no night of the suite.
 *
 * @param fingerprints by the ids of the issue and all its parts, those that the caller has seen
 * @param line null for every line
 */
public record ResolveIssue(
    Call call, String suite, String id, Map<String, List<String>> fingerprints, String line)
    implements Command<Boolean> {
  @Override
  public Boolean apply(Transaction tx) {
    List<String> lines =
        NightTable.lines(tx, suite).filter(it -> line == null || line.equals(it)).toList();
    if (line != null && lines.isEmpty()) {
      return false;
    }
    call.replace(tx, 0, !lines.isEmpty(), "what nights have opened of the issue " + id);
    IssueTable.join(tx, suite, fingerprints);
    var closed = new ArrayList<String>();
    for (String part : new TreeSet<>(fingerprints.keySet())) {
      IssueRow old = IssueTable.joined(tx, suite, part);
      var unmuted = old.mute().set(tx, call, null, "the mute of the issue " + part);
      IssueTable.put(tx, suite, new IssueRow(part, old.fingerprints(), unmuted, old.merge()));
      closed.addAll(old.fingerprints());
    }
    for (String name : lines) {
      new Resolution(NightTable.lastNumber(tx, suite, name), closed).store(tx, suite, name, id);
    }
    AuditTrail.note(tx, call, "resolve issue", suite + "/" + id);
    return true;
  }
}
