package io.cutcheck.cli;

import java.util.List;

/**
 * What a simulator has found out about its own run, without the engine.
 *
 * @param questions globs for some questions, of which one must fail exactly if the property is
 *     broken. A recipe's name starts with "cookbook/". After "timed/", a suite's question has a
 *     skew by which all events are ordered
 * @param isPremise whether the run only breaks what a suite presumes of the logs, as a healthy
 *     system's may
 */
record Truth(boolean broken, List<String> questions, boolean isPremise) {
  static Truth of(boolean broken, String... questions) {
    return new Truth(broken, List.of(questions), false);
  }

  /** The same, of the questions that have this before their names. */
  Truth after(String prefix) {
    return new Truth(broken, questions.stream().map(prefix::concat).toList(), isPremise);
  }

  static Truth refusedBy(String question) {
    return new Truth(true, List.of(question), true);
  }
}
