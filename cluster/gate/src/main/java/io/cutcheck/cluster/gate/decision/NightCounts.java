package io.cutcheck.cluster.gate.decision;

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

/** A night's record as issues show it, without the questions that don't count. */
final class NightCounts {
  private final Night night;
  private final Map<String, Night.Asked> asked = new HashMap<>();
  private final Map<Fingerprint, Night.Reported> failures = new LinkedHashMap<>();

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
