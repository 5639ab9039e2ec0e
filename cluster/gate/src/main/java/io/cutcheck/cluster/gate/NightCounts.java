package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.gate.NightlyRates.Rate;
import io.cutcheck.view.issues.Fingerprint;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;

/** A night's record, for looking things up, and without the questions that don't count. */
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
    for (Night.Reported failure : night.failures()) {
      if (asked.containsKey(failure.question())
          && counts.test(failure.question(), failure.wording())) {
        failures.put(new Fingerprint(failure.question(), failure.key()), failure);
      }
    }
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

  /** How many runs have any of these, of those that have decided their questions. */
  Rate rate(Collection<Fingerprint> prints) {
    List<Night.Reported> found =
        prints.stream().map(failures::get).filter(Objects::nonNull).toList();
    int failed =
        Math.min(
            Math.min(found.stream().mapToInt(Night.Reported::runs).sum(), runs()),
            found.stream()
                .map(Night.Reported::issue)
                .distinct()
                .mapToInt(issue -> night.issueRuns().getOrDefault(issue, runs()))
                .sum());
    int decided =
        prints.stream()
            .filter(print -> found.isEmpty() ? asks(print.question()) : has(print))
            .mapToInt(print -> asked.get(print.question()).decided())
            .min()
            .orElse(0);
    return new Rate(
        failed, Math.max(failed, decided), found.stream().anyMatch(Night.Reported::news));
  }
}
