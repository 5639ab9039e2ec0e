package io.cutcheck.view.digest;

import io.cutcheck.query.Question;
import java.util.Map;
import java.util.Optional;

/**
 * The failures of an earlier batch, with which a digest is compared.
 *
 * @param failures for each query, how many runs failed with each key
 * @param ungrouped how many of its verdicts have a key that is not yet read
 * @param running how many of its runs have verdicts still to come
 */
public record Baseline(
    String batch, Map<String, Map<String, Integer>> failures, int ungrouped, int running) {
  /** A query is the same one only while its name, text, expected status and skew all are. */
  static String identity(Question question) {
    return String.join(
        "\n",
        question.name(),
        question.query().text(),
        question.expect().word(),
        question.skew().toString());
  }

  Map<String, Integer> failuresOf(Question question) {
    return Optional.ofNullable(failures.get(identity(question))).orElse(Map.of());
  }
}
