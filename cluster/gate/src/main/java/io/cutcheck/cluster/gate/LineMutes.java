package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.catalog.gate.IssueRow.MutedFailure;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.view.issues.Fingerprint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/** The rates up to which a suite's mutes excuse one batch's failures. */
final class LineMutes {
  /** A half is rounded down, in whichever order the shares were added. */
  private static final double UNDER_A_HALF = 0.499;

  private final BatchFailures tonight;
  private final Map<Fingerprint, Rate> rates = new HashMap<>();
  private final Map<String, List<List<Fingerprint>>> byQuestion = new HashMap<>();

  /**
   * @param line the batch's line or base, or null
   * @param nights those of that line, the oldest first
   */
  LineMutes(BatchFailures tonight, KnownIssues known, String line, List<Night> nights) {
    this.tonight = tonight;
    for (IssueRow issue : known.muted()) {
      Map<Fingerprint, Rate> its = ratesOf(issue, line, nights);
      its.keySet().removeIf(print -> !known.isPartOf(issue.id(), print));
      rates.putAll(its);
      its.keySet().stream()
          .collect(Collectors.groupingBy(Fingerprint::question))
          .forEach(
              (name, all) -> byQuestion.computeIfAbsent(name, _ -> new ArrayList<>()).add(all));
    }
  }

  /**
   * A mute may have no rates of a line that had its issue: 3.0 stored none, and the line's batches
   * may have been gone. That line's nights from before the mute then say what they were.
   */
  private Map<Fingerprint, Rate> ratesOf(IssueRow issue, String line, List<Night> nights) {
    List<MutedFailure> stored = issue.mute().value().failures();
    if (line != null && stored.stream().anyMatch(it -> line.equals(it.line()))) {
      return asked(MuteRates.storedFor(line, issue, nights));
    }
    Map<Fingerprint, Rate> general =
        asked(stored.stream().filter(it -> it.line() == null).toList());
    List<MutedFailure> ofLine =
        MuteRates.measure(line, stored, MuteRates.beforeMute(issue, nights));
    if (ofLine.isEmpty()) {
      // The issue has reached the line since, and is held to the rate with which it came.
      asked(MuteRates.firstSeen(stored, nights))
          .forEach(
              (print, first) -> general.computeIfPresent(print, (_, rate) -> lower(rate, first)));
      return general;
    }
    Map<Fingerprint, Rate> own = asked(ofLine);
    own.keySet().retainAll(general.keySet());
    own.replaceAll((print, rate) -> lower(rate, general.get(print)));
    return own;
  }

  private Map<Fingerprint, Rate> asked(List<MutedFailure> failures) {
    return failures.stream()
        .filter(it -> tonight.asks(it.question(), it.wording()))
        .collect(
            Collectors.toMap(
                it -> new Fingerprint(it.question(), it.key()),
                MuteRates::rateOf,
                LineMutes::lower,
                HashMap::new));
  }

  private static Rate lower(Rate one, Rate other) {
    return BinaryOperator.minBy(Rate.LOWEST_FIRST).apply(one, other);
  }

  boolean has(Fingerprint print) {
    return rates.containsKey(print);
  }

  /** Each mute's fingerprints of this question, and then those of all mutes. */
  List<List<Fingerprint>> of(String question) {
    var groups = new ArrayList<>(byQuestion.getOrDefault(question, List.of()));
    groups.add(groups.stream().flatMap(List::stream).toList());
    return groups;
  }

  /** Of some muted failures of one question together. It is as sure as the least sure of them. */
  Rate rate(List<Fingerprint> prints) {
    int runs = prints.stream().map(rates::get).mapToInt(Rate::runs).min().orElseThrow();
    double share = prints.stream().map(rates::get).mapToDouble(Rate::share).sum();
    return new Rate((int) Math.min(runs, share * runs + UNDER_A_HALF), runs);
  }
}
