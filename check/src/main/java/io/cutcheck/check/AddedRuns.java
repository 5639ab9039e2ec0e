package io.cutcheck.check;

import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.detect.loops.Deriver;
import io.cutcheck.query.Additions;
import io.cutcheck.query.Json;
import io.cutcheck.query.Question;
import io.cutcheck.query.fit.DerivedFit;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.AddedColumns;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.derive.ComputedColumns;
import io.cutcheck.verify.derive.DerivedColumns;
import io.cutcheck.verify.run.Run;

/**
 * Gives a run the columns that a question adds. The engine computes them and makes the run, which
 * the checker holds against the values that it has computed itself.
 */
final class AddedRuns {
  private AddedRuns() {}

  /**
   * May throw {@link OutOfSteps} and {@link TooManyRows}.
   *
   * @throws QueryError if its derived variables make the question invalid
   * @throws Unconfirmed if the two disagree
   */
  static Trace of(Run logged, Question question, SafePoint safePoint) {
    Run run = logged;
    Additions additions = question.query().additions();
    if (!additions.derived().isEmpty()) {
      DerivedFit.require(question, run.trace());
      long steps = Additions.mostSteps(run.events());
      var own = new AddedColumns(run.trace());
      Deriver.derive(question, own, Meter.of(steps, safePoint));
      try {
        run =
            agreed(own, DerivedColumns.derive(run, question, Meter.of(steps, safePoint)), question);
      } catch (ArithmeticException e) {
        throw DerivedFit.overflow(question.query());
      }
    }
    if (additions.counted().isEmpty()) {
      return run.trace();
    }
    var own = new AddedColumns(run.trace());
    Deriver.listValues(additions, own);
    return agreed(own, DerivedColumns.listValues(run, additions), question).trace();
  }

  private static Run agreed(AddedColumns own, ComputedColumns second, Question question) {
    Run extended = Run.audited(own.build());
    if (second.differenceFrom(extended).orElse(null) instanceof String name) {
      throw new Unconfirmed(question, "derive", "it computes other values for " + Json.quote(name));
    }
    return extended;
  }
}
