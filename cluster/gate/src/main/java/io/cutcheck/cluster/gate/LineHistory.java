package io.cutcheck.cluster.gate;

import io.cutcheck.view.issues.Fingerprint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What a line's nights have reported: a series for each fingerprint, or for several together. */
final class LineHistory {
  /** A night, with only those of its failures that can excuse others. */
  private record Vouched(NightCounts night, Map<Fingerprint, Integer> runs) {}

  private final List<Vouched> nights = new ArrayList<>();
  private final Map<Fingerprint, FailureSeries> series = new LinkedHashMap<>();

  /** By question, its fingerprints, those together that were first reported on one night. */
  private final Map<String, List<Set<Fingerprint>>> cohorts = new HashMap<>();

  /**
   * @param earlier the oldest first
   * @param questions the only ones that it is asked about
   * @param wasEverMuted asked only about the nights of 3.0, which kept no failure apart
   */
  LineHistory(
      List<NightCounts> earlier, Set<String> questions, Predicate<Fingerprint> wasEverMuted) {
    for (NightCounts night : earlier) {
      var runs = new LinkedHashMap<Fingerprint, Integer>();
      night
          .reported()
          .forEach(
              (print, failure) -> {
                if (questions.contains(print.question())
                    && (night.withholds()
                        || !wasEverMuted.test(print)
                            && (failure.news() || of(print).judge(night.rate(print)).isEmpty()))) {
                  runs.put(print, failure.runs());
                }
              });
      add(new Vouched(night, runs));
    }
  }

  /**
   * All that the nights have seen, reported or not. That may raise an alarm, but excuse nothing.
   */
  static LineHistory seen(List<NightCounts> earlier, Set<String> questions) {
    var all = new LineHistory(List.of(), questions, _ -> false);
    for (NightCounts night : earlier) {
      var runs = new LinkedHashMap<Fingerprint, Integer>();
      night.failures().forEach((print, failure) -> runs.put(print, failure.runs()));
      runs.keySet()
          .removeIf(print -> !questions.contains(print.question()) || night.isRetried(print));
      all.add(new Vouched(night, runs));
    }
    return all;
  }

  private void add(Vouched next) {
    nights.add(next);
    next.runs.keySet().stream()
        .filter(print -> !series.containsKey(print))
        .collect(Collectors.groupingBy(Fingerprint::question, Collectors.toSet()))
        .forEach((name, first) -> cohorts.computeIfAbsent(name, _ -> new ArrayList<>()).add(first));
    next.runs.keySet().forEach(print -> series.computeIfAbsent(print, _ -> new FailureSeries()));
    series.forEach(
        (print, its) -> {
          int failed = next.runs.getOrDefault(print, 0);
          // What was seen and not reported has neither become old nor ended.
          if (failed > 0 || !next.night.has(print)) {
            its.add(
                next.night,
                print.question(),
                failed,
                failed > 0 && next.night.reportsAsNews(print));
          }
        });
  }

  /** It is empty if no night has reported the fingerprint. */
  FailureSeries of(Fingerprint print) {
    return series.containsKey(print) ? series.get(print) : new FailureSeries();
  }

  /** The runs with any of these. A run fails a question in one way, so their counts add up. */
  FailureSeries of(String question, Collection<Fingerprint> prints) {
    var sum = new FailureSeries();
    for (Vouched it : nights) {
      List<Fingerprint> seen = prints.stream().filter(it.night::has).toList();
      List<Fingerprint> reported = seen.stream().filter(it.runs::containsKey).toList();
      // Without a part that is judged afresh, the sum would seem to have fallen.
      if (seen.isEmpty() || !reported.isEmpty() && seen.stream().noneMatch(it.night::isRetried)) {
        Rate rate = it.night.rate(question, reported.stream().mapToInt(it.runs::get).sum());
        // News of one way does not tell anybody that all of them together have crept up.
        boolean wasNews =
            reported.stream().anyMatch(it.night::reportsAsNews) && sum.judge(rate).isPresent();
        sum.add(it.night, question, rate.failed(), wasNews);
      }
    }
    return sum;
  }

  List<Set<Fingerprint>> cohorts(String question) {
    return cohorts.getOrDefault(question, List.of());
  }
}
