package io.cutcheck.verify;

import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.fit.Fitter;
import io.cutcheck.trace.Trace;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds out whether a verdict's query is valid for the run, with the very code that {@code check}
 * uses, so that the two agree on every kind of invalid query. That code can only add objections: no
 * verdict is confirmed on its word.
 */
final class QueryValidator {
  /** How {@code check} says that the run lacks a name which a suite could declare unset. */
  private static final Pattern UNKNOWN_NAME =
      Pattern.compile("no (?:variable|map|field) (\".*?\") in this run");

  private final Fitter fitter;
  private final Optional<Suite> suite;

  QueryValidator(Trace trace, Optional<Suite> suite) {
    this.fitter = new Fitter(trace);
    this.suite = suite;
  }

  /** The best that can be said of the verdict whatever its evidence, if that is less than full. */
  Optional<Finding> objection(Verdict verdict) {
    Optional<Question> asked = askedIn(suite, verdict);
    if (suite.isPresent()) {
      Optional<String> difference = difference(asked, verdict);
      if (difference.isPresent()) {
        return difference.map(Finding::refused);
      }
    }
    if (verdict.status() == Status.INVALID && asked.isPresent()) {
      return fitter.fit(asked.get()).error().isPresent()
          ? Optional.empty()
          : Optional.of(Finding.refused("it is called invalid, but the query fits this run"));
    }
    if (!verdict.status().isDecided() && !PeakCheck.hasBounds(verdict)) {
      return Optional.empty();
    }
    Query query;
    try {
      query = Queries.parse(verdict.expanded());
    } catch (QueryError error) {
      return Optional.of(invalid(error));
    }
    Question question = asked.orElse(Question.of(verdict.name(), query)).withSkew(verdict.skew());
    return fitter.fit(question).error().map(error -> excuse(error).orElse(invalid(error)));
  }

  private static Optional<String> difference(Optional<Question> asked, Verdict verdict) {
    Question question = asked.orElse(null);
    if (question == null
        || !question.query().text().equals(verdict.expanded())
        || !question.query().written().equals(verdict.query())) {
      return Optional.of("the suite does not ask this question");
    }
    if (!question.skew().equals(verdict.skew())) {
      return Optional.of(
          "it is for skew = %s, but the suite asks with %s (if check was given --skew, repeat it)"
              .formatted(verdict.skew(), question.skew()));
    }
    if (question.expect() != verdict.expect()) {
      return Optional.of(
          "it expects %s, but the suite expects %s"
              .formatted(verdict.expect().word(), question.expect().word()));
    }
    return Optional.empty();
  }

  static Optional<Question> askedIn(Optional<Suite> suite, Verdict verdict) {
    return suite.stream()
        .flatMap(it -> it.questions().stream())
        .filter(it -> it.name().equals(verdict.name()))
        .findFirst();
  }

  /** A report does not show what its suite declares unset. */
  private Optional<Finding> excuse(QueryError error) {
    Matcher unknown = UNKNOWN_NAME.matcher(error.getMessage());
    return suite.isEmpty() && unknown.lookingAt()
        ? Optional.of(
            Finding.inPart(
                "the run has no %s; taken on trust that the suite declares it unset, and that"
                        .formatted(unknown.group(1))
                    + " the query is then valid (give --suite to check that)"))
        : Optional.empty();
  }

  private static Finding invalid(QueryError error) {
    return Finding.refused(
        "the query is invalid: " + error.getMessage().lines().findFirst().orElse(""));
  }
}
