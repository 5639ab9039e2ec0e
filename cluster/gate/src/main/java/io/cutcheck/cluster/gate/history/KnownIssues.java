package io.cutcheck.cluster.gate.history;

import io.cutcheck.cluster.catalog.call.Setting;
import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** A suite's stored issues: which fingerprints they have, and what is muted and merged. */
public final class KnownIssues {
  private final Map<String, IssueRow> rows = new TreeMap<>();
  private final Map<String, String> byFingerprint = new HashMap<>();
  private final boolean hasHadMutes;

  public KnownIssues(List<IssueRow> stored) {
    hasHadMutes = stored.stream().anyMatch(row -> wasSet(row.mute()));
    for (IssueRow row : stored) {
      rows.put(row.id(), row);
      row.fingerprints().forEach(print -> byFingerprint.putIfAbsent(print, row.id()));
    }
  }

  /** As if these fingerprints had been stored with these issues, where they are with none. */
  public KnownIssues with(Map<Fingerprint, String> issues) {
    var all = new KnownIssues(List.copyOf(rows.values()));
    issues.forEach((print, issue) -> all.byFingerprint.putIfAbsent(print.id(), issue));
    return all;
  }

  /** The id of its issue, before any merge. */
  public Optional<String> issueOf(Fingerprint print) {
    return Optional.ofNullable(byFingerprint.get(print.id()));
  }

  /** The issue that has this id, or a fingerprint with it. */
  public Optional<String> find(String id) {
    return Optional.ofNullable(rows.containsKey(id) ? id : byFingerprint.get(id));
  }

  /** Follows merges. Where those of an older version form a circle, the least id wins. */
  public String shownAs(String id) {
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

  public Optional<IssueRow.Mute> mute(String id) {
    return Optional.ofNullable(rows.get(id)).map(row -> row.mute().value());
  }

  /** The block that has muted its issue at a rate which that line has had of it, or zero. */
  long mutedAt(Bug bug, String line) {
    return issueOf(LineBugs.fingerprint(bug))
        .map(this::shownAs)
        .map(rows::get)
        .filter(row -> row.mute().value() instanceof IssueRow.Mute it && hasRate(it, bug, line))
        .map(row -> row.mute().at())
        .orElse(0L);
  }

  private static boolean hasRate(IssueRow.Mute mute, Bug bug, String line) {
    return mute.failures().stream()
        .filter(it -> it.line() != null && it.line().equals(line))
        .anyMatch(it -> mute.anyCause() ? it.bug().hasQuestionOf(bug) : it.bug().equals(bug));
  }

  /** While an issue is merged, only the other's mute counts. */
  public List<IssueRow> muted() {
    return rows.values().stream()
        .filter(row -> row.mute().value() != null && shownAs(row.id()).equals(row.id()))
        .toList();
  }

  /** The ids of those that these issues and their parts have. */
  public List<String> fingerprints(Set<String> issues) {
    return rows.values().stream()
        .filter(row -> issues.contains(row.id()) || issues.contains(shownAs(row.id())))
        .flatMap(row -> row.fingerprints().stream())
        .toList();
  }

  public boolean isPartOf(String shown, Fingerprint print) {
    return issueOf(print).map(this::shownAs).filter(shown::equals).isPresent();
  }

  /** Whether a mute may have covered it at some time, by itself or through a merge. */
  public boolean wasEverMuted(Fingerprint print) {
    return hasHadMutes
        && issueOf(print)
            .map(rows::get)
            .filter(row -> wasSet(row.mute()) || wasSet(row.merge()))
            .isPresent();
  }

  private static boolean wasSet(Setting<?> setting) {
    return setting.value() != null || setting.at() != 0;
  }

  /** The ids of the fingerprints that people have called one bug, for each such bug. */
  public Collection<Set<String>> merges() {
    var ids = new TreeMap<String, Set<String>>();
    for (IssueRow row : rows.values()) {
      if (row.merge().value() instanceof IssueRow.Merge merge) {
        Set<String> all = ids.computeIfAbsent(shownAs(row.id()), _ -> new HashSet<>());
        all.addAll(List.of(row.id(), merge.into()));
        all.addAll(merge.fingerprints());
      }
    }
    // Another part may have been taken out since.
    ids.forEach((shown, all) -> all.removeIf(id -> !shown.equals(shownAs(find(id).orElse(id)))));
    return ids.values();
  }

  /** By the id of an issue as it is shown, the others that are shown as a part of it. */
  public Map<String, List<Issue.Merged>> merged() {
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
