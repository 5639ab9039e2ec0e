package io.cutcheck.cluster.gate.issues;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.gate.BugRecord.State;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.Baseline;
import io.cutcheck.cluster.gate.batch.BatchHead;
import io.cutcheck.cluster.gate.decision.NightComparison;
import io.cutcheck.cluster.gate.history.KnownIssues;
import io.cutcheck.cluster.gate.history.LineBugs;
import io.cutcheck.cluster.gate.history.ReadRecords;
import io.cutcheck.cluster.gate.history.RecordedLine;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** What some lines have open and resolved now, in the wording that each was asked last. */
record LineStates(Map<String, Map<Fingerprint, State>> byLine) {
  private static final int MOST_LINES = 16;

  /** Of the lines of the latest of these batches. */
  static LineStates read(
      Catalog catalog, String suite, List<BatchHead> oldestFirst, KnownIssues known)
      throws Unavailable {
    List<String> names =
        oldestFirst.reversed().stream()
            .map(head -> Baseline.of(head.row()).nightsOf())
            .filter(Objects::nonNull)
            .distinct()
            .limit(MOST_LINES)
            .toList();
    var byLine = new TreeMap<String, Map<Fingerprint, State>>();
    for (String name : names) {
      byLine.put(name, statesOf(catalog.readRecent(new ReadRecords(suite, name, 0)).line(), known));
    }
    return new LineStates(byLine);
  }

  private static Map<Fingerprint, State> statesOf(RecordedLine line, KnownIssues known) {
    var wordings = new HashMap<String, String>();
    for (Night night : line.nights()) {
      night.questions().forEach(it -> wordings.put(it.question(), it.wording()));
    }
    var states = new HashMap<Fingerprint, State>();
    new LineBugs(line, known)
        .records().stream()
            .filter(it -> it.bug().wording().equals(wordings.get(it.bug().question())))
            .forEach(it -> states.put(LineBugs.fingerprint(it.bug()), it.state()));
    return states;
  }

  List<Issue> addTo(List<Issue> issues, NightComparison from) {
    Map<String, List<Fingerprint>> members = from.members();
    return issues.stream()
        .map(
            issue -> {
              List<Fingerprint> prints = members.get(issue.id());
              List<String> open = linesWith(State.OPEN, prints);
              return issue.onLines(
                  open, open.isEmpty() && !linesWith(State.RESOLVED, prints).isEmpty());
            })
        .toList();
  }

  /** Whether a night has had any of them, though its batch may be deleted. */
  boolean haveHad(List<Fingerprint> prints) {
    return byLine.values().stream().anyMatch(line -> prints.stream().anyMatch(line::containsKey));
  }

  private List<String> linesWith(State state, List<Fingerprint> prints) {
    return byLine.entrySet().stream()
        .filter(line -> prints.stream().map(line.getValue()::get).anyMatch(state::equals))
        .map(Map.Entry::getKey)
        .toList();
  }
}
