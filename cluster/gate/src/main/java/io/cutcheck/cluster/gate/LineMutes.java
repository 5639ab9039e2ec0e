package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.catalog.gate.IssueRow.MutedFailure;
import io.cutcheck.cluster.catalog.gate.MuteOnLine;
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

  LineMutes(BatchFailures tonight, KnownIssues known, RecordedLine line) {
    this.tonight = tonight;
    for (IssueRow issue : known.muted()) {
      Map<Fingerprint, Rate> its = ratesOf(issue, line);
      its.keySet().removeIf(print -> !known.isPartOf(issue.id(), print));
      rates.putAll(its);
      its.keySet().stream()
          .collect(Collectors.groupingBy(Fingerprint::question))
          .forEach(
              (name, all) -> byQuestion.computeIfAbsent(name, _ -> new ArrayList<>()).add(all));
    }
  }

  private Map<Fingerprint, Rate> ratesOf(IssueRow issue, RecordedLine line) {
    if (!line.ownRates(issue).isEmpty()) {
      return asked(line.heldRates(issue));
    }
    Map<Fingerprint, Rate> general =
        asked(issue.mute().value().failures().stream().filter(it -> it.line() == null).toList());
    MuteOnLine ofLine = line.fromNights(issue);
    if (!ofLine.hadIssue()) {
      // The issue has reached the line since, and is held to the rate with which it came.
      asked(ofLine.rates())
          .forEach(
              (print, first) -> general.computeIfPresent(print, (_, rate) -> lower(rate, first)));
      return general;
    }
    Map<Fingerprint, Rate> own = asked(ofLine.rates());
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

  Rate rate(Fingerprint print) {
    return rates.get(print);
  }

  /** Of some muted failures of one question together. It is as sure as the least sure of them. */
  Rate rate(List<Fingerprint> prints) {
    int runs = prints.stream().map(rates::get).mapToInt(Rate::runs).min().orElseThrow();
    double share = prints.stream().map(rates::get).mapToDouble(Rate::share).sum();
    return new Rate((int) Math.min(runs, share * runs + UNDER_A_HALF), runs);
  }
}
