package io.cutcheck.check;

import io.cutcheck.detect.loops.Deriver;
import io.cutcheck.query.Additions;
import io.cutcheck.query.Json;
import io.cutcheck.query.Question;
import io.cutcheck.query.fit.DerivedFit;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.AddedColumns;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.derive.DerivedColumns;
import io.cutcheck.verify.run.Run;

/**
 * Gives a run the columns that a question adds. The engine and the checker each compute them, and
 * must agree.
 */
final class AddedRuns {
  private AddedRuns() {}

  /**
   * May throw {@link OutOfSteps} and {@link TooManyValues}.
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
      AddedColumns second = own.sibling();
      try {
        DerivedColumns.derive(run, question, second, Meter.of(steps, safePoint));
      } catch (ArithmeticException e) {
        throw DerivedFit.overflow(question.query());
      }
      run = Run.audited(agreed(own, second, question));
    }
    if (additions.counted().isEmpty()) {
      return run.trace();
    }
    var own = new AddedColumns(run.trace());
    Deriver.listValues(additions, own);
    AddedColumns second = own.sibling();
    DerivedColumns.listValues(run, additions, second);
    return agreed(own, second, question);
  }

  private static Trace agreed(AddedColumns own, AddedColumns second, Question question) {
    if (own.difference(second).orElse(null) instanceof String name) {
      throw new Unconfirmed(question, "derive", "it computes other values for " + Json.quote(name));
    }
    return own.build();
  }
}
