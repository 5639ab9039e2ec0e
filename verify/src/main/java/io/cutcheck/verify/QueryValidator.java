package io.cutcheck.verify;

import io.cutcheck.query.DeclaredAbsences;
import io.cutcheck.query.Fit;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Queries;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Question;
import io.cutcheck.query.Span;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.Tolerance;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.fit.Fitter;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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

  /** Packing and converting a run change its files' folders, endings and lines. */
  private static final Pattern PLACE_IN_A_LOG =
      Pattern.compile("(?<= at ).*?\\.(?:jsonl|cut)(?:\\.\\w+)?:\\d+");

  private static final List<String> EVIDENCE =
      List.of(Verifier.PROOF, Verifier.BINDINGS, "certified", "reason");

  private final Trace trace;
  private final Fitter fitter;
  private final Verifier verifier;
  private final Optional<Suite> suite;
  private final Optional<ReportVerifier.Engine> engine;
  private final boolean isOfThisEngine;

  QueryValidator(
      Trace trace,
      Verifier verifier,
      Optional<Suite> suite,
      Optional<ReportVerifier.Engine> engine,
      boolean isOfThisEngine) {
    this.engine = engine;
    this.verifier = verifier;
    this.isOfThisEngine = isOfThisEngine;
    this.trace = trace;
    this.fitter = new Fitter(trace);
    this.suite = suite;
  }

  /** The best that can be said of the verdict whatever its evidence, if that is less than full. */
  Optional<Finding> objection(Verdict verdict) {
    Optional<Question> asked = askedIn(suite, verdict);
    if (suite.isPresent()) {
      Optional<String> difference = difference(asked.map(it -> it.on(trace)), verdict);
      if (difference.isPresent()) {
        return difference.map(Finding::refused);
      }
    }
    boolean claimsNothing = !verdict.status().isDecided() && !PeakCheck.hasBounds(verdict);
    if (claimsNothing && EVIDENCE.stream().anyMatch(verdict.details()::containsKey)) {
      return refusal("it is " + verdict.status().word() + ", but has a decided verdict's evidence");
    }
    Question question;
    try {
      question = questionOf(verdict);
    } catch (QueryError error) {
      return claimsNothing ? Optional.empty() : Optional.of(invalid(error));
    }
    if (claimsNothing && verdict.status() != Status.INVALID) {
      return Optional.empty();
    }
    Verifier extended;
    try {
      extended = verifier.on(question);
    } catch (QueryError error) {
      return claimsNothing ? Optional.empty() : Optional.of(invalid(error));
    } catch (OutOfSteps _) {
      return claimsNothing ? invalidIfDecidedAgain(question) : Optional.empty();
    }
    Fit fit =
        (extended.equals(verifier) ? fitter : new Fitter(extended.run().trace())).fit(question);
    if (claimsNothing) {
      if (fit.error().isPresent()) {
        return Optional.empty();
      }
      return !question.query().additions().derived().isEmpty()
              || mayHaveInvalidOperations(question, (Outcome.Invalid) verdict.outcome(), extended)
          ? invalidIfDecidedAgain(question)
          : refusal("it is called invalid, but the query fits this run");
    }
    if (fit.error().isPresent()) {
      return fit.error().map(error -> excuse(error).orElse(invalid(error)));
    }
    return missingWarning(question, fit, verdict)
        .map(warning -> lacking("a warning that its query earns on this run: " + warning));
  }

  /** For an {@code invalid} that the checker can neither show nor refute, such as an overflow. */
  private Optional<Finding> invalidIfDecidedAgain(Question question) {
    Status again = engine.map(it -> it.decide(question, false).status()).orElse(Status.INCOMPLETE);
    if (again.isDecided()) {
      String why = "it is called invalid, but decided again, it is " + again.word();
      return isOfThisEngine
          ? refusal(why)
          : Optional.of(Finding.unanswered(why + "; check the run again"));
    }
    return again == Status.INVALID
        ? Optional.empty()
        : Optional.of(
            Finding.unsupported("it is called invalid; give the --budget that check had"));
  }

  /** Some warnings take the engine, which gives them all on the work that any budget allows. */
  private Optional<String> missingWarning(Question question, Fit fit, Verdict verdict) {
    List<String> due =
        new ArrayList<>(
            engine
                .map(it -> it.decideWithLeastBudget(question.withBudget(0)).warnings())
                .orElse(fit.warnings()));
    boolean isAsWritten = question.query().written().equals(verdict.query());
    if (!isAsWritten) {
      // Two parameters may have one value.
      due.removeAll(question.query().contradictions().warnings());
    }
    // A warning quotes the query as it was written, so only then can its text be compared.
    if (isAsWritten && isOfThisEngine && engine.isPresent()) {
      List<String> given = Lists.map(verdict.warnings(), QueryValidator::inAnyEncoding);
      due.removeIf(it -> given.contains(inAnyEncoding(it)));
    } else if (!verdict.warnings().isEmpty()) {
      due.clear();
    }
    return due.stream().findFirst();
  }

  private static String inAnyEncoding(String warning) {
    return PLACE_IN_A_LOG.matcher(warning).replaceAll("");
  }

  /** Another engine may not have known the warning, but anyone can edit the engine's name. */
  Finding lacking(String warning) {
    return isOfThisEngine
        ? Finding.refused("it lacks " + warning)
        : Finding.inPart("it is of another engine, and lacks " + warning);
  }

  /**
   * The question as the suite has it, or else as far as the verdict shows it.
   *
   * @throws QueryError if the verdict's query is none
   */
  Question questionOf(Verdict verdict) {
    Question question =
        askedIn(suite, verdict).orElseGet(() -> shownBy(verdict)).withSkew(verdict.skew());
    return isOfThisEngine || verdict.status() == Status.INVALID
        ? question
        : question.asDecidedEarlier();
  }

  private static Question shownBy(Verdict verdict) {
    Question bare =
        Question.of(verdict.name(), Queries.parse(verdict.expanded()))
            .withTolerance(Tolerance.in(verdict).orElse(Tolerance.NONE));
    try {
      return DeclaredAbsences.in(verdict).appliedTo(bare);
    } catch (IOException e) {
      throw new QueryError("its unset or unseen is unreadable: " + e.getMessage(), new Span(0, 0));
    }
  }

  /** Other engines may have other rules for them. */
  private boolean mayHaveInvalidOperations(
      Question question, Outcome.Invalid error, Verifier verifier) {
    return question.query().predicate() instanceof Tabular.NotLinearizable
        && !(isOfThisEngine
            && verifier.hasValidOperations(
                question,
                error,
                Meter.of(verifier.freeSteps() + Verifier.STEPS, SafePoint.ON_INTERRUPT)));
  }

  private static Optional<Finding> refusal(String why) {
    return Optional.of(Finding.refused(why));
  }

  private static Optional<String> difference(Optional<Question> asked, Verdict verdict) {
    Question question = asked.orElse(null);
    if (question == null
        || !question.query().text().equals(verdict.expanded())
        || !question.query().written().equals(verdict.query())) {
      return Optional.of("the suite does not ask this question");
    }
    // A cluster writes a verdict that is not final without a look at the manifest.
    if (verdict.status().isFinal() && !question.skew().equals(verdict.skew())) {
      return Optional.of(
          "it is for skew = %s, but the suite asks with %s (if check was given --skew, repeat it)"
              .formatted(verdict.skew(), question.skew()));
    }
    if (verdict.details().containsKey(Tolerance.KEY)
        && !Tolerance.in(verdict).equals(Optional.of(question.tolerance()))) {
      return Optional.of("its tolerance is not the suite's, which is " + question.tolerance());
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

  /** Before 4.0 a verdict did not say what its suite declares unset. */
  private Optional<Finding> excuse(QueryError error) {
    Matcher unknown = UNKNOWN_NAME.matcher(error.getMessage());
    return suite.isEmpty() && !isOfThisEngine && unknown.lookingAt()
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
