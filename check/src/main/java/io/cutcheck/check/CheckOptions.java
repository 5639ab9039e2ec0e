package io.cutcheck.check;

import io.cutcheck.detect.search.Budget;
import io.cutcheck.detect.search.Spill;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.Question;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.Trace;
import java.nio.file.Path;
import java.util.OptionalLong;

/**
 * How to check.
 *
 * @param budget the limit on a question's work in steps, for questions that give none of their own;
 *     empty for the default
 * @param proofs whether verdicts carry their full evidence, which may be large
 * @param certify whether the independent checker examines every verdict before it is published
 * @param workers where a search's units run; this never changes a verdict
 * @param spill where a search keeps what does not fit in memory
 * @param safePoint where the work can be paused or cancelled
 */
public record CheckOptions(
    OptionalLong budget,
    boolean proofs,
    boolean certify,
    Workers workers,
    Spill spill,
    SafePoint safePoint) {
  public static final long DEFAULT_BUDGET = Budget.DEFAULT_STEPS;

  public static final CheckOptions DEFAULT =
      new CheckOptions(
          OptionalLong.empty(),
          false,
          true,
          Workers.inline(),
          DiskSpill.in(Path.of(System.getProperty("java.io.tmpdir"))),
          SafePoint.ON_INTERRUPT);

  public CheckOptions {
    if (budget.orElse(0) < 0) {
      throw new IllegalArgumentException("a budget can't be negative: " + budget.getAsLong());
    }
  }

  Budget budgetFor(Question question, Trace trace) {
    return Budget.of(trace, question.budget().isPresent() ? question.budget() : budget, safePoint);
  }

  public CheckOptions withBudget(long steps) {
    return withBudget(OptionalLong.of(steps));
  }

  public CheckOptions withBudget(OptionalLong steps) {
    return new CheckOptions(steps, proofs, certify, workers, spill, safePoint);
  }

  public CheckOptions withProofs(boolean full) {
    return new CheckOptions(budget, full, certify, workers, spill, safePoint);
  }

  public CheckOptions withCertify(boolean every) {
    return new CheckOptions(budget, proofs, every, workers, spill, safePoint);
  }

  public CheckOptions withWorkers(Workers others) {
    return new CheckOptions(budget, proofs, certify, others, spill, safePoint);
  }

  public CheckOptions withSpill(Spill other) {
    return new CheckOptions(budget, proofs, certify, workers, other, safePoint);
  }

  public CheckOptions withSafePoint(SafePoint other) {
    return new CheckOptions(budget, proofs, certify, workers, spill, other);
  }
}
