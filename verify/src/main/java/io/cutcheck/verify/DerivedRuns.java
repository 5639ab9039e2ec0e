package io.cutcheck.verify;

import io.cutcheck.query.Additions;
import io.cutcheck.query.ListingAllowance;
import io.cutcheck.query.Question;
import io.cutcheck.query.fit.DerivedFit;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.verify.derive.DerivedColumns;
import io.cutcheck.verify.limits.MeteredCache;
import io.cutcheck.verify.run.Run;

/**
 * The checker for a run with the columns that a question adds, which it has computed itself. Safe
 * to share between threads.
 */
final class DerivedRuns {
  /** What the engine may take for derived variables, the checker may take so many times. */
  private static final int MARGIN = 2;

  private final Verifier logged;
  private final long steps;
  private final MeteredCache<Object, Verifier> latest = new MeteredCache<>(2);

  DerivedRuns(Verifier logged, long steps) {
    this.logged = logged;
    this.steps = steps;
  }

  /**
   * @throws QueryError if its derived variables make the question invalid
   * @throws OutOfSteps if they are too much work
   */
  Verifier of(Question question) {
    return question.query().additions().isEmpty()
        ? logged
        : latest.get(
            Additions.keyOf(question),
            Meter.unlimited(),
            _ -> new Verifier(extended(question), steps, true));
  }

  private Run extended(Question question) {
    Run run = logged.run();
    Additions additions = question.query().additions();
    if (!additions.derived().isEmpty()) {
      DerivedFit.require(question, run.trace());
      Meter meter = Meter.of(MARGIN * Additions.mostSteps(run.events()), SafePoint.ON_INTERRUPT);
      try {
        run = DerivedColumns.derive(run, question, meter).extendedRun();
      } catch (ArithmeticException _) {
        throw DerivedFit.overflow(question.query());
      }
    }
    return additions.counted().isEmpty()
        ? run
        : DerivedColumns.listValues(run, additions, new ListingAllowance(SafePoint.ON_INTERRUPT))
            .extendedRun();
  }
}
