package io.cutcheck.cluster.gate.history;

import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.cluster.catalog.gate.BugRecord;
import io.cutcheck.cluster.catalog.gate.IssueRow.MutedFailure;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.gate.Rate;
import io.cutcheck.view.issues.Fingerprint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Measures the rates that a mute stores. Only whole nights count. */
public final class MuteRates {
  /** When two nights are plainly of different rates. It picks nights, and fails no gate. */
  private static final FisherTest UNLIKE = new FisherTest(0.01);

  private MuteRates() {}

  static Map<Bug, Rate> byBug(List<MutedFailure> failures) {
    return failures.stream()
        .collect(Collectors.toMap(MutedFailure::bug, MutedFailure::rate, Rate::lower));
  }

  /** The failures of an issue that these nights have, each once, and as yet without a rate. */
  public static List<MutedFailure> unrated(Predicate<Fingerprint> isOfIssue, List<Night> nights) {
    return nights.stream()
        .flatMap(Night::seen)
        .map(Night.Reported::bug)
        .distinct()
        .filter(bug -> isOfIssue.test(LineBugs.fingerprint(bug)))
        .map(bug -> MutedFailure.of(bug, Rate.NONE, null))
        .toList();
  }

  /**
   * The rates of an issue's failures as of the last of these nights that has any of them; none if
   * no night has. One that they don't have by then is left out.
   *
   * @param nights the oldest first
   */
  public static List<MutedFailure> measure(
      String line, List<MutedFailure> issue, List<Night> nights) {
    List<Bug> bugs = issue.stream().map(MutedFailure::bug).distinct().toList();
    List<NightRates> latestFirst =
        nights.reversed().stream()
            .map(NightRates::new)
            .dropWhile(it -> bugs.stream().filter(it.bugs()::contains).noneMatch(it::measures))
            .toList();
    var measured = new ArrayList<MutedFailure>();
    for (Bug bug : bugs) {
      List<Rate> rates =
          latestFirst.stream().filter(it -> it.measures(bug)).map(it -> it.rate(bug)).toList();
      List<Rate> sinceFirst =
          rates.reversed().stream().dropWhile(it -> it.failed() == 0).toList().reversed();
      Rate rate = pooled(sinceFirst);
      if (rate.failed() > 0) {
        measured.add(MutedFailure.of(bug, rate, line));
      }
    }
    return measured;
  }

  /** The first few together, up to one that is plainly of another rate. */
  private static Rate pooled(List<Rate> rates) {
    Rate pooled = Rate.NONE;
    for (Rate rate : rates.subList(0, Math.min(BugRecord.WEEK, rates.size()))) {
      if (UNLIKE.exceeds(rate, pooled) || UNLIKE.exceeds(pooled, rate)) {
        break;
      }
      pooled = pooled.plus(rate);
    }
    return pooled;
  }

  /**
   * The nights as they would be if these failures' questions had always failed with the first one's
   * key, and only in the ways that count.
   */
  public static List<Night> asOneCause(
      List<MutedFailure> issue, List<Night> nights, Predicate<Bug> counts) {
    var keys = new HashMap<String, String>();
    issue.forEach(it -> keys.putIfAbsent(it.question(), it.key()));
    return nights.stream().map(night -> withKeys(night, keys, counts)).toList();
  }

  private static Night withKeys(Night night, Map<String, String> keys, Predicate<Bug> counts) {
    var asFirst = new LinkedHashMap<Bug, Integer>();
    night.seen().forEach(it -> asFirst.merge(it.bug(), it.runs() - it.further(), Math::max));
    var sums = new LinkedHashMap<Bug, Integer>();
    asFirst.forEach(
        (bug, runs) -> {
          if (runs > 0 && keys.get(bug.question()) instanceof String key && counts.test(bug)) {
            sums.merge(new Bug(bug.question(), bug.wording(), key), runs, Integer::sum);
          }
        });
    var failures = new ArrayList<Night.Reported>();
    sums.forEach(
        (it, runs) ->
            failures.add(
                new Night.Reported(
                    it.question(),
                    it.wording(),
                    it.key(),
                    "",
                    "",
                    runs,
                    false,
                    null,
                    null,
                    null,
                    0)));
    return new Night(
        night.batchId(),
        night.batch(),
        night.runs(),
        night.whole(),
        night.questions(),
        failures,
        List.of(),
        Map.of());
  }

  /** Each at the rate that it has among the others, if the order puts that one last. */
  public static List<MutedFailure> adjusted(
      List<MutedFailure> failures, List<MutedFailure> others, Comparator<Rate> order) {
    Map<Bug, Rate> rates = byBug(others);
    return failures.stream()
        .map(
            it ->
                rates.get(it.bug()) instanceof Rate other && order.compare(other, it.rate()) >= 0
                    ? it.at(other)
                    : it)
        .toList();
  }

  /** The nights before the first on which one of an issue's failures escalated. */
  public static List<Night> untilEscalation(List<MutedFailure> issue, List<Night> nights) {
    var sums = new HashMap<Bug, Rate>();
    for (int at = 0; at < nights.size(); at++) {
      var night = new NightRates(nights.get(at));
      if (sums.keySet().stream().anyMatch(bug -> UNLIKE.exceeds(night.rate(bug), sums.get(bug)))) {
        return nights.subList(0, at);
      }
      issue.stream()
          .map(MutedFailure::bug)
          .filter(night.bugs()::contains)
          .forEach(bug -> sums.putIfAbsent(bug, Rate.NONE));
      sums.replaceAll((bug, sum) -> sum.plus(night.rate(bug)));
    }
    return nights;
  }
}
