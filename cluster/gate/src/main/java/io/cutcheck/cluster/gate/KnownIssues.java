package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** A suite's stored issues: which fingerprints they have, and what is muted and merged. */
final class KnownIssues {
  private final Map<String, IssueRow> rows = new TreeMap<>();
  private final Map<String, String> byFingerprint = new HashMap<>();

  KnownIssues(List<IssueRow> stored) {
    for (IssueRow row : stored) {
      rows.put(row.id(), row);
      row.fingerprints().forEach(print -> byFingerprint.putIfAbsent(print, row.id()));
    }
  }

  /** The id of its issue, before any merge. */
  Optional<String> issueOf(Fingerprint print) {
    return Optional.ofNullable(byFingerprint.get(print.id()));
  }

  /** The issue that has this id, or a fingerprint with it. */
  Optional<String> find(String id) {
    return Optional.ofNullable(rows.containsKey(id) ? id : byFingerprint.get(id));
  }

  /** Follows merges. Where those of an older version form a circle, the least id wins. */
  String shownAs(String id) {
    List<String> path = new ArrayList<>();
    String next = id;
    while (next != null && !path.contains(next)) {
      path.add(next);
      next = merge(next).map(IssueRow.Merge::into).orElse(null);
    }
    return next == null
        ? path.getLast()
        : path.subList(path.indexOf(next), path.size()).stream().sorted().findFirst().orElseThrow();
  }

  private Optional<IssueRow.Merge> merge(String id) {
    return Optional.ofNullable(rows.get(id)).map(row -> row.merge().value());
  }

  Optional<IssueRow.Mute> mute(String id) {
    return Optional.ofNullable(rows.get(id)).map(row -> row.mute().value());
  }

  /** By the id of an issue as it is shown, the others that are shown as a part of it. */
  Map<String, List<Issue.Merged>> merged() {
    var parts = new HashMap<String, List<Issue.Merged>>();
    for (String id : rows.keySet()) {
      if (!shownAs(id).equals(id)) {
        parts
            .computeIfAbsent(shownAs(id), _ -> new ArrayList<>())
            .add(new Issue.Merged(id, merge(id).orElseThrow().note()));
      }
    }
    return parts;
  }
}
