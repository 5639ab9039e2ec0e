package io.cutcheck.verify;

import io.cutcheck.query.Json;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import java.util.Optional;
import java.util.function.Function;

/**
 * Has a question decided again where the checker could not settle its verdict, since anyone can
 * remove a proof or write a gap. The answer can only add objections and hints: no verdict is
 * confirmed on its word.
 *
 * @param checker checks a verdict once more
 */
record SecondOpinion(ReportVerifier.Engine engine, Function<Verdict, Finding> checker) {
  Finding of(Question question, Verdict verdict, Finding open) {
    Verdict again = engine.decide(question, open.level() == Finding.Level.UNDECIDED);
    if (again.outcome() instanceof Outcome.Invalid) {
      // Before 4.0, only the suite said what is unset.
      return open.level() == Finding.Level.UNDECIDED || !verdict.status().isDecided()
          ? open
          : Finding.unsupported(open.note() + "; give --suite");
    }
    if (contradicts(again, verdict)) {
      String value = again.outcome() instanceof Outcome.Measured it ? " as " + it.value() : "";
      return Finding.refused(
          "the verdict is false: decided again, it is " + again.status().word() + value);
    }
    if (open.level() == Finding.Level.UNDECIDED) {
      return again.details().get(Verifier.BINDINGS) instanceof Json hints
          ? withHints(verdict, hints, open)
          : open;
    }
    return again.status().isDecided() || !verdict.status().isDecided()
        ? open
        : Finding.unsupported(open.note() + "; give the --budget that check had");
  }

  /**
   * An {@code incomplete} has no evidence, so anyone can put one in place of a verdict. This is no
   * refusal, since an older node may have added a true one to a report that has this engine's name.
   */
  Optional<Finding> ofIncomplete(
      QueryValidator validator, Verdict verdict, boolean isOfThisEngine) {
    Verdict again;
    try {
      again =
          engine.decideWithLeastBudget(validator.questionOf(verdict).withExpect(verdict.expect()));
    } catch (QueryError _) {
      return Optional.empty();
    }
    // Another engine may well have left open what this one decides, so only a violation counts.
    boolean isOwn = isOfThisEngine && !verdict.details().containsKey("restored");
    if (!(isOwn ? again.status().isDecided() : again.isUnexpected())) {
      return Optional.empty();
    }
    return Optional.of(
        Finding.unanswered(
            "it is incomplete, but decided again with no more budget, it is %s; check the run again"
                .formatted(again.status().word())));
  }

  private Finding withHints(Verdict verdict, Json hints, Finding open) {
    boolean hasThem =
        verdict.details().get(Verifier.BINDINGS) instanceof Json own
            && own.toJson().equals(hints.toJson());
    return hasThem ? open : checker.apply(verdict.withDetail(Verifier.BINDINGS, hints));
  }

  private static boolean contradicts(Verdict again, Verdict verdict) {
    if (again.outcome() instanceof Outcome.Measured) {
      return !PeakCheck.agree(again, verdict);
    }
    return again.status().isDecided() && again.status() != verdict.status();
  }
}
