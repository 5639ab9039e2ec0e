package io.cutcheck.check;

import io.cutcheck.detect.SkewAwareDetector;
import io.cutcheck.detect.search.Budget;
import io.cutcheck.query.Query;
import io.cutcheck.query.fit.Decider;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.Trace;
import java.util.Optional;

/**
 * The engine's searches for the warnings of one question, and of all its derived variables. They
 * share one allowance, which depends only on the run's size.
 */
final class WarningSearches implements Decider {
  /** The allowance, in searches that use all the free steps. */
  private static final int HARD_SEARCHES = 4;

  private final Trace trace;
  private final SkewAwareDetector detector;
  private final SafePoint safePoint;
  private long left;

  WarningSearches(Trace trace, SkewAwareDetector detector, SafePoint safePoint) {
    this.trace = trace;
    this.detector = detector;
    this.safePoint = safePoint;
    this.left = HARD_SEARCHES * Budget.freeSteps(trace);
  }

  @Override
  public Optional<Boolean> holds(Query query) {
    if (left <= 0) {
      return Optional.empty();
    }
    var budget = new Budget(trace, 0, safePoint);
    Optional<Boolean> held = detector.holds(query, budget);
    left -=
        held.isPresent()
            ? Math.min(budget.used(), Budget.freeSteps(trace))
            : Budget.freeSteps(trace);
    return held;
  }
}
