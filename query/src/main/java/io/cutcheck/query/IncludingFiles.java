package io.cutcheck.query;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * A file's {@code skew} applies to its own questions only, but is easily meant for those that it
 * includes. Handing it down would hide violations, and so may dropping it, so that is refused.
 */
final class IncludingFiles {
  private record Includer(Path file, ClockSkew skew) {}

  private final Map<Path, Includer> boundedIncluderOf = new HashMap<>();

  void add(Path file, Set<Path> below, ClockSkew skew) {
    if (skew.bound().isPresent()) {
      below.forEach(it -> boundedIncluderOf.putIfAbsent(it, new Includer(file, skew)));
    }
  }

  /** For a question of this file, for which no skew is given. */
  void requireOneReading(Question question, Path file) throws SuiteError {
    if (boundedIncluderOf.get(file) instanceof Includer includer
        && mayFailOnlyIfBounded(question)) {
      throw new SuiteError(
          ("%1$s: is skew = %2$s in %3$s meant for this included question too? If so, give --skew"
                  + " %2$s, or put that line at the top of %4$s. If not, move it into the tables of"
                  + " the questions that it is for")
              .formatted(question.name(), includer.skew, includer.file, file));
    }
  }

  /** A bound adds order, and takes away cuts and schedules that a pass may rest on. */
  private static boolean mayFailOnlyIfBounded(Question question) {
    Expectation expect = question.expect();
    return expect.isMetBy(Status.AVOIDABLE) && !expect.isMetBy(Status.HELD)
        || question.query().modality() == Modality.POSSIBLY
            && expect.isMetBy(Status.HELD)
            && !SingleState.decides(question.query().predicate())
        || question
            .query()
            .predicate()
            .contains(it -> it instanceof Expr.Before || it instanceof Tabular.NotLinearizable);
  }
}
