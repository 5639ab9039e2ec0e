package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.view.issues.Fingerprint;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;

/** A night's record, for looking things up, and without the questions that don't count. */
final class NightCounts {
  private final Night night;
  private final Map<String, Night.Asked> asked = new HashMap<>();
  private final Map<Fingerprint, Night.Reported> failures = new LinkedHashMap<>();
  private final Map<Fingerprint, Night.Reported> reported = new LinkedHashMap<>();

  /** {@code counts} is given a question's name and wording, and takes one wording at most. */
  NightCounts(Night night, BiPredicate<String, String> counts) {
    this.night = night;
    for (Night.Asked question : night.questions()) {
      if (counts.test(question.question(), question.wording())) {
        asked.put(question.question(), question);
      }
    }
    Predicate<Night.Reported> wanted =
        it -> asks(it.question()) && counts.test(it.question(), it.wording());
    night.reported().filter(wanted).forEach(it -> reported.put(printOf(it), it));
    night
        .seen()
        .filter(wanted)
        .forEach(
            it ->
                failures.merge(
                    printOf(it),
                    it,
                    BinaryOperator.maxBy(Comparator.comparingInt(Night.Reported::runs))));
  }

  private static Fingerprint printOf(Night.Reported failure) {
    return new Fingerprint(failure.question(), failure.key());
  }

  /** Whether it keeps apart what it has seen and not reported. Those of 3.0 don't. */
  boolean withholds() {
    return night.withheld() != null;
  }

  boolean reportsAsNews(Fingerprint print) {
    return reported.containsKey(print) && reported.get(print).news();
  }

  /** Whether it is of an earlier attempt at tonight, and is to be judged afresh. */
  boolean isRetried(Fingerprint print) {
    return !reported.containsKey(print) && !failures.get(print).news();
  }

  /** Its failures, without those that it withholds. */
  Map<Fingerprint, Night.Reported> reported() {
    return reported;
  }

  long batchId() {
    return night.batchId();
  }

  String batch() {
    return night.batch();
  }

  int runs() {
    return night.runs();
  }

  Map<Fingerprint, Night.Reported> failures() {
    return failures;
  }

  boolean has(Fingerprint print) {
    return failures.containsKey(print);
  }

  boolean asks(String question) {
    return asked.containsKey(question);
  }

  /** Whether what it lacks of this question has ended. */
  boolean closes(String question) {
    return asks(question) && asked.get(question).closed();
  }

  Rate rate(Fingerprint print) {
    return rate(print.question(), has(print) ? failures.get(print).runs() : 0);
  }

  /** So many of the runs that have decided the question. */
  Rate rate(String question, int failed) {
    return new Rate(failed, Math.max(failed, asks(question) ? asked.get(question).decided() : 0));
  }

  /** How many runs have any of these, at most. */
  int failed(Collection<Fingerprint> prints) {
    List<Night.Reported> found =
        prints.stream().map(failures::get).filter(Objects::nonNull).toList();
    return Math.min(
        Math.min(found.stream().mapToInt(Night.Reported::runs).sum(), runs()),
        found.stream()
            .map(Night.Reported::issue)
            .distinct()
            .mapToInt(issue -> night.issueRuns().getOrDefault(issue, runs()))
            .sum());
  }
}
