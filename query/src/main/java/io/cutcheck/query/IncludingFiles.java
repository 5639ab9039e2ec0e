package io.cutcheck.query;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * A file's {@code skew} applies to its own questions only, but is easily meant for those that it
 * includes. Handing it down would hide violations, and so may dropping it, so that is refused.
 * Where dropping it is safe, the question has no bound: a manifest's may be tighter than the
 * file's.
 */
final class IncludingFiles {
  private record Includer(Path file, ClockSkew skew) {}

  private final Map<Path, Includer> boundedIncluderOf = new HashMap<>();

  private final Set<Path> belowAnySkew = new HashSet<>();

  void add(Path file, Set<Path> below, ClockSkew skew) {
    belowAnySkew.addAll(below);
    if (skew.bound().isPresent()) {
      below.forEach(it -> boundedIncluderOf.putIfAbsent(it, new Includer(file, skew)));
    }
  }

  /** That of a question of this file, for which none is given. */
  ClockSkew fallbackFor(Path file) {
    return belowAnySkew.contains(file) ? ClockSkew.UNBOUNDED : ClockSkew.UNSTATED;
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
    return !question.query().marks().timed().isEmpty()
        || expect.isMetBy(Status.AVOIDABLE) && !expect.isMetBy(Status.HELD)
        || question.query().modality() == Modality.POSSIBLY
            && expect.isMetBy(Status.HELD)
            && !SingleState.decides(question.query().predicate())
        || question
            .query()
            .predicate()
            .contains(it -> it instanceof Expr.Before || it instanceof Tabular.NotLinearizable);
  }
}
