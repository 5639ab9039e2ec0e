package io.cutcheck.cluster.catalog.gate;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.AuditTrail;
import io.cutcheck.cluster.catalog.call.Call;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    call.replace(tx, 0, !lines.isEmpty(), opened());
    IssueTable.join(tx, suite, fingerprints);
    var closed = new HashSet<String>();
    for (String part : new TreeSet<>(fingerprints.keySet())) {
      IssueRow old = IssueTable.joined(tx, suite, part);
      var unmuted = old.mute().set(tx, call, null, "the mute of the issue " + part);
      IssueTable.put(tx, suite, new IssueRow(part, old.fingerprints(), unmuted, old.merge()));
      closed.addAll(old.fingerprints());
    }
    List<String> all = List.copyOf(closed);
    for (String name : lines) {
      new Resolution(place(tx, name, closed), all, call.sentAt()).store(tx, suite, name, id);
    }
    if (line == null) {
      new Resolution(0, all, call.sentAt()).store(tx, suite, Resolution.FURTHER_LINES, id);
    }
    AuditTrail.note(tx, call, "resolve issue", suite + "/" + id);
    return true;
  }

  /**
   * The number of the line's last night as of the call's position. The call is late if a night that
   * was begun since has failed on one of these fingerprints.
   */
  private long place(Transaction tx, String name, Set<String> prints) {
    List<Night> since =
        NightTable.before(tx, suite, name, 0).takeWhile(it -> call.isBefore(it.begunAt())).toList();
    for (Night night : since) {
      boolean opens =
          night.reported().anyMatch(it -> it.news() && prints.contains(it.fingerprint()));
      call.set(tx, night.begunAt(), opens, opened());
    }
    long last = NightTable.lastNumber(tx, suite, name);
    return Math.max(last - since.size(), LineCheckpoint.before(tx, suite, name, last + 1).night());
  }

  private String opened() {
    return "what nights have opened of the issue " + id;
  }
}
