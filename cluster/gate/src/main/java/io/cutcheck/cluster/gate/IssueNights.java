package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.gate.NightlyRates.Rate;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One issue's fingerprints over the nights, and what their counts say of the last night. */
final class IssueNights {
  private final List<Fingerprint> prints;
  private final List<NightCounts> nights;
  private final List<NightCounts> having;

  /** The nights that have decided all that the issue had failed by then, and were whole. */
  private final Set<NightCounts> closing = new HashSet<>();

  /** The oldest night first. Some night has one of the fingerprints. */
  IssueNights(List<Fingerprint> prints, List<NightCounts> nights) {
    this.prints = prints;
    this.nights = nights;
    having = nights.stream().filter(night -> prints.stream().anyMatch(night::has)).toList();
    var failed = new HashSet<String>();
    for (NightCounts night : nights) {
      prints.stream().filter(night::has).forEach(print -> failed.add(print.question()));
      if (!failed.isEmpty() && failed.stream().allMatch(night::closes)) {
        closing.add(night);
      }
    }
  }

  List<Fingerprint> prints() {
    return prints;
  }

  List<Fingerprint> tonights() {
    return prints.stream().filter(nights.getLast()::has).toList();
  }

  /**
   * Tonight's fingerprints that are back after a fix. Two bugs may be one issue, so each of its
   * questions and fingerprints is also judged alone. For the same reason a few stray runs are held
   * only against the nights of their own fingerprints.
   */
  Set<Fingerprint> back() {
    List<Fingerprint> present = tonights();
    if (present.isEmpty()) {
      return Set.of();
    }
    boolean isStray = nights.getLast().rate(prints).isRare();
    if (atWorst(prints).isBack() && (!isStray || atWorst(present).isBack())) {
      return Set.copyOf(present);
    }
    return Stream.concat(
            present.stream()
                .collect(Collectors.groupingBy(Fingerprint::question))
                .values()
                .stream(),
            present.stream().map(List::of))
        .distinct()
        .filter(part -> beside(part).isSurelyBack())
        .flatMap(List::stream)
        .collect(Collectors.toSet());
  }

  /**
   * Whether one of tonight's fingerprints has suddenly become far commoner. The nights that lack
   * the whole issue show that only if the whole issue has doubled too: a bug that has just come
   * goes on showing its rarer ways for a while.
   */
  boolean surges(Fingerprint print) {
    return new NightlyRates(rates(print, having)).surges()
        || new NightlyRates(rates(print)).surges() && telling(prints).hasDoubled();
  }

  /** Whether the nights since its last are too many for the rate that it had. */
  boolean hasEnded() {
    return telling(prints).hasEnded();
  }

  /** From the first night that has them on, without those that can't say that they had ended. */
  private NightlyRates telling(List<Fingerprint> part) {
    return new NightlyRates(telling(part, nights));
  }

  /** The same, as if an earlier night's undecided runs had failed too, as they may have. */
  private NightlyRates atWorst(List<Fingerprint> part) {
    return new NightlyRates(
        telling(
            nights,
            night -> {
              Rate rate = night.rate(part);
              // A night has the count of the version that decided most. Another may have found
              // these.
              int undecided = Math.max(0, night.runs() - rate.runs() - rate.failed());
              return rate.failed() == 0 || night == nights.getLast()
                  ? rate
                  : new Rate(rate.failed() + undecided, rate.runs() + undecided, rate.news());
            }));
  }

  /** As {@link #telling(List)}, of the nights that have any of the issue. */
  private NightlyRates beside(List<Fingerprint> part) {
    return new NightlyRates(telling(part, having));
  }

  private List<Rate> telling(List<Fingerprint> part, List<NightCounts> among) {
    return telling(among, night -> night.rate(part));
  }

  private List<Rate> telling(List<NightCounts> among, Function<NightCounts, Rate> rateOf) {
    var rates = new ArrayList<Rate>();
    for (NightCounts night : among) {
      Rate rate = rateOf.apply(night);
      if (rate.failed() > 0 || !rates.isEmpty() && closing.contains(night)) {
        rates.add(rate);
      }
    }
    return rates;
  }

  /** On each night that has decided its question in some run. */
  List<Rate> rates(Fingerprint print) {
    return rates(print, nights);
  }

  private static List<Rate> rates(Fingerprint print, List<NightCounts> among) {
    return among.stream()
        .map(night -> night.rate(List.of(print)))
        .filter(rate -> rate.runs() > 0)
        .toList();
  }

  /** By the nights alone: "back", "ongoing" or "gone". */
  String state() {
    List<Rate> rates = telling(prints, nights);
    if (rates.getLast().failed() == 0) {
      return "gone";
    }
    boolean wasGone = rates.size() > 1 && rates.get(rates.size() - 2).failed() == 0;
    return wasGone && !tonights().isEmpty() ? "back" : "ongoing";
  }

  /** Tonight, and the nights that asked any of its questions. */
  List<Issue.Night> counts() {
    return nights.stream()
        .filter(
            night ->
                night == nights.getLast()
                    || prints.stream().anyMatch(print -> night.asks(print.question())))
        .map(night -> new Issue.Night(night.batch(), night.rate(prints).failed(), night.runs()))
        .toList();
  }

  Issue.Symptom symptom(Fingerprint print, boolean isVariant) {
    List<NightCounts> its = having.stream().filter(night -> night.has(print)).toList();
    Night.Reported latest = its.getLast().failures().get(print);
    return new Issue.Symptom(
        print.question(),
        print.key(),
        nights.getLast().has(print) ? latest.runs() : 0,
        its.getFirst().batch(),
        latest.run(),
        latest.suite(),
        isVariant);
  }
}
