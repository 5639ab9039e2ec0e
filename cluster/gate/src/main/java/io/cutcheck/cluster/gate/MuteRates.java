package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.gate.IssueRow.MutedFailure;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.view.issues.Fingerprint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The rate at which a failure is muted, and when a batch goes beyond it. */
final class MuteRates {
  private static final int POOLED_NIGHTS = 7;

  /** Laxer than a surge's, since a mute may rest on one small batch, and nothing else bounds it. */
  private static final double CHANCE = 0.01;

  /** A fingerprint, of one wording of its question. */
  private record Way(String question, String wording, String key) {
    static Way of(MutedFailure it) {
      return new Way(it.question(), it.wording(), it.key());
    }

    static Way of(Night.Reported it) {
      return new Way(it.question(), it.wording(), it.key());
    }

    MutedFailure at(Rate rate, String line) {
      return new MutedFailure(question, wording, key, rate.failed(), rate.runs(), line);
    }
  }

  /** What one night has of an issue. */
  private record Sample(Map<List<String>, Integer> decided, Map<Way, Integer> failed) {
    static Sample of(Night night, Set<Way> ways) {
      var sample = new Sample(new HashMap<>(), new HashMap<>());
      for (Night.Asked it : night.questions()) {
        sample.decided.put(List.of(it.question(), it.wording()), it.decided());
      }
      night
          .seen()
          .filter(it -> ways.contains(Way.of(it)))
          .forEach(it -> sample.failed.merge(Way.of(it), it.runs(), Math::max));
      return sample;
    }

    Rate rate(Way way) {
      int count = failed.getOrDefault(way, 0);
      return new Rate(
          count, Math.max(count, decided.getOrDefault(List.of(way.question, way.wording), 0)));
    }
  }

  private MuteRates() {}

  static Rate rateOf(MutedFailure failure) {
    return new Rate(failure.failed(), failure.runs());
  }

  private static MutedFailure withRate(MutedFailure it, Rate rate) {
    return new MutedFailure(
        it.question(),
        it.wording(),
        it.key(),
        rate.failed(),
        rate.runs(),
        it.line(),
        it.guessed(),
        it.shortBatch());
  }

  /** Notes whether the last night that has the failure is short. */
  static MutedFailure withShortBatch(MutedFailure it, List<Night> nights) {
    long batch =
        nights.reversed().stream()
            .filter(night -> night.seen().map(Way::of).anyMatch(Way.of(it)::equals))
            .findFirst()
            .filter(night -> !night.whole())
            .map(Night::batchId)
            .orElse(0L);
    return new MutedFailure(
        it.question(),
        it.wording(),
        it.key(),
        it.failed(),
        it.runs(),
        it.line(),
        it.guessed(),
        batch);
  }

  static boolean isBeyond(Rate rate, Rate muted) {
    return rate.exceeds(muted, rate.isRare() ? FailureSeries.CHANCE_OF_SURGE : CHANCE);
  }

  /** The failures of an issue that these nights have, each once, and as yet without a rate. */
  static List<MutedFailure> unrated(Predicate<Fingerprint> isOfIssue, List<Night> nights) {
    return nights.stream()
        .flatMap(Night::seen)
        .map(Way::of)
        .distinct()
        .filter(way -> isOfIssue.test(new Fingerprint(way.question, way.key)))
        .map(way -> way.at(Rate.NONE, null))
        .toList();
  }

  /**
   * The rates of an issue's failures as of the last of these nights that has any of them; none if
   * no night has. One that they don't have by then is left out.
   *
   * @param nights the oldest first
   */
  static List<MutedFailure> measure(String line, List<MutedFailure> issue, List<Night> nights) {
    Set<Way> ways =
        issue.stream().map(Way::of).collect(Collectors.toCollection(LinkedHashSet::new));
    List<Sample> latestFirst =
        nights.reversed().stream()
            .map(night -> Sample.of(night, ways))
            .dropWhile(it -> it.failed.isEmpty())
            .toList();
    var measured = new ArrayList<MutedFailure>();
    for (Way way : ways) {
      List<Rate> rates =
          latestFirst.stream().map(it -> it.rate(way)).filter(it -> it.runs() > 0).toList();
      List<Rate> sinceFirst =
          rates.reversed().stream().dropWhile(it -> it.failed() == 0).toList().reversed();
      Rate rate = pooled(sinceFirst);
      if (rate.failed() > 0) {
        measured.add(way.at(rate, line));
      }
    }
    return measured;
  }

  /**
   * Those that were seen earlier, and an issue's other failures at their lowest rate up to the
   * first whole night that has them. Nights before a failure's short batch do not count.
   */
  static List<MutedFailure> firstSeen(
      List<MutedFailure> issue, List<MutedFailure> earlier, List<Night> nights) {
    Set<Way> ways = issue.stream().map(Way::of).collect(Collectors.toCollection(HashSet::new));
    earlier.forEach(it -> ways.remove(Way.of(it)));
    var lowest = new LinkedHashMap<Way, Rate>();
    for (Night night : nights) {
      Sample sample = Sample.of(night, ways);
      ratedAfter(night, issue).forEach(sample.failed::remove);
      for (Way way : sample.failed.keySet()) {
        lowest.merge(way, sample.rate(way), BinaryOperator.minBy(Rate.LOWEST_FIRST));
      }
      if (night.whole()) {
        ways.removeAll(sample.failed.keySet());
      }
    }
    var found = new ArrayList<>(earlier);
    lowest.forEach((way, rate) -> found.add(way.at(rate, null)));
    return found;
  }

  /** Those of {@link #firstSeen} that no later night or run can change. */
  static List<MutedFailure> settled(
      List<MutedFailure> issue,
      List<MutedFailure> seen,
      List<MutedFailure> earlier,
      List<Night> nights) {
    Set<Way> ways = earlier.stream().map(Way::of).collect(Collectors.toCollection(HashSet::new));
    for (Night night : nights.stream().filter(Night::whole).toList()) {
      Set<Way> later = ratedAfter(night, issue);
      night.seen().map(Way::of).filter(way -> !later.contains(way)).forEach(ways::add);
    }
    return seen.stream().filter(it -> ways.contains(Way.of(it))).toList();
  }

  private static Set<Way> ratedAfter(Night night, List<MutedFailure> issue) {
    return issue.stream()
        .filter(it -> night.batchId() < it.shortBatch())
        .map(Way::of)
        .collect(Collectors.toSet());
  }

  /** The first few together, up to one that is plainly of another rate. */
  private static Rate pooled(List<Rate> rates) {
    Rate pooled = Rate.NONE;
    for (Rate rate : rates.subList(0, Math.min(POOLED_NIGHTS, rates.size()))) {
      if (rate.exceeds(pooled, CHANCE) || pooled.exceeds(rate, CHANCE)) {
        break;
      }
      pooled = pooled.plus(rate);
    }
    return pooled;
  }

  /** Each at the rate that it has among the others, if the order puts that one last. */
  static List<MutedFailure> adjusted(
      List<MutedFailure> failures, List<MutedFailure> others, Comparator<Rate> order) {
    var rates = new HashMap<Way, Rate>();
    others.forEach(it -> rates.putIfAbsent(Way.of(it), rateOf(it)));
    return failures.stream()
        .map(
            it ->
                rates.get(Way.of(it)) instanceof Rate other && order.compare(other, rateOf(it)) >= 0
                    ? withRate(it, other)
                    : it)
        .toList();
  }

  /** The nights before the first on which one of an issue's failures escalated. */
  static List<Night> untilEscalation(List<MutedFailure> issue, List<Night> nights) {
    Set<Way> ways = issue.stream().map(Way::of).collect(Collectors.toSet());
    var sums = new HashMap<Way, Rate>();
    for (int at = 0; at < nights.size(); at++) {
      Sample night = Sample.of(nights.get(at), ways);
      if (sums.keySet().stream().anyMatch(way -> isBeyond(night.rate(way), sums.get(way)))) {
        return nights.subList(0, at);
      }
      night.failed.keySet().forEach(way -> sums.putIfAbsent(way, Rate.NONE));
      sums.replaceAll((way, sum) -> sum.plus(night.rate(way)));
    }
    return nights;
  }
}
