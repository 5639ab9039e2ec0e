package io.cutcheck.cluster.gate.older;

import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.cluster.catalog.gate.Rate;
import io.cutcheck.cluster.gate.history.KnownIssues;
import io.cutcheck.cluster.gate.history.LineBugs;
import io.cutcheck.cluster.gate.history.NightRates;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What a line's nights have of one question, as the series that {@link OlderRule} reads. */
final class OlderHistory {
  /** A night, with those of its failures that count. */
  private record Counted(NightRates night, Set<Bug> bugs) {}

  private final List<Counted> nights = new ArrayList<>();
  private final Map<Bug, OlderSeries> series = new HashMap<>();
  private final List<List<Bug>> cohorts = new ArrayList<>();

  private OlderHistory() {}

  /** Of the failures that can excuse others. The oldest night comes first. */
  static OlderHistory reported(List<NightRates> nights, Bug ofQuestion, KnownIssues known) {
    var history = new OlderHistory();
    for (NightRates night : nights) {
      history.add(
          night,
          ofQuestion,
          bug -> night.reports(bug) && (!night.isDoubtful() || history.vouches(night, bug, known)));
    }
    return history;
  }

  /** Of all failures, reported or not. That may raise an alarm, but excuse nothing. */
  static OlderHistory seen(List<NightRates> nights, Bug ofQuestion) {
    var history = new OlderHistory();
    nights.forEach(night -> history.add(night, ofQuestion, bug -> !night.isRetried(bug)));
    return history;
  }

  private boolean vouches(NightRates night, Bug bug, KnownIssues known) {
    return !known.wasEverMuted(LineBugs.fingerprint(bug))
        && (night.reportsAsNews(bug) || of(bug).judge(night.rate(bug)).isEmpty());
  }

  private void add(NightRates night, Bug ofQuestion, Predicate<Bug> counts) {
    List<Bug> bugs =
        night.bugs().stream().filter(ofQuestion::hasQuestionOf).filter(counts).toList();
    var next = new Counted(night, bugs.stream().collect(Collectors.toUnmodifiableSet()));
    nights.add(next);
    List<Bug> first = bugs.stream().filter(bug -> !series.containsKey(bug)).toList();
    if (!first.isEmpty()) {
      cohorts.add(first);
    }
    first.forEach(bug -> series.put(bug, new OlderSeries()));
    series.forEach((bug, its) -> add(its, next, List.of(bug)));
  }

  /** What was seen and does not count has neither become old nor ended. */
  private static void add(OlderSeries sum, Counted next, List<Bug> bugs) {
    NightRates night = next.night;
    List<Bug> seen = bugs.stream().filter(night.bugs()::contains).toList();
    List<Bug> counted = seen.stream().filter(next.bugs::contains).toList();
    // Without a part that is judged afresh, the sum would seem to have fallen.
    if (seen.isEmpty() || !counted.isEmpty() && seen.stream().noneMatch(night::isRetried)) {
      Rate rate = night.rate(seen.isEmpty() ? bugs : counted);
      // News of one way does not tell anybody that all of them together have crept up.
      boolean wasNews =
          counted.stream().anyMatch(night::reportsAsNews)
              && (bugs.size() == 1 || sum.judge(rate).isPresent());
      sum.add(rate, night.runs(), night.wouldShow(bugs.getFirst()), wasNews);
    }
  }

  /** It is empty if no night counts for the bug. */
  OlderSeries of(Bug bug) {
    return series.containsKey(bug) ? series.get(bug) : new OlderSeries();
  }

  /** The runs with any of these. */
  OlderSeries of(List<Bug> bugs) {
    if (bugs.size() == 1) {
      return of(bugs.getFirst());
    }
    var sum = new OlderSeries();
    nights.forEach(night -> add(sum, night, bugs));
    return sum;
  }

  /** The bugs, those together that first came on one night. */
  List<List<Bug>> cohorts() {
    return cohorts;
  }
}
