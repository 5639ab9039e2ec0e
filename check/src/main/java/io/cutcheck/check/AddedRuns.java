package io.cutcheck.check;

import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.detect.loops.Deriver;
import io.cutcheck.query.Additions;
import io.cutcheck.query.Json;
import io.cutcheck.query.ListingAllowance;
import io.cutcheck.query.Question;
import io.cutcheck.query.fit.DerivedFit;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.AddedColumns;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.derive.ComputedColumns;
import io.cutcheck.verify.derive.DerivedColumns;
import io.cutcheck.verify.run.Run;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Gives a run the columns that a question adds. The engine computes them and makes the run, which
 * the checker holds against the values that it has computed itself.
 */
final class AddedRuns {
  private static final int LEAST_EVENTS_FOR_A_THREAD = 10_000;

  private AddedRuns() {}

  /**
   * May throw {@link OutOfSteps} and {@link TooManyRows}.
   *
   * @param hasSpareThread whether the two may compute side by side, which changes no result
   * @throws QueryError if its derived variables make the question invalid
   * @throws Unconfirmed if the two disagree
   */
  static Trace of(Run logged, Question question, SafePoint safePoint, boolean hasSpareThread) {
    Run run = logged;
    Additions additions = question.query().additions();
    if (!additions.derived().isEmpty()) {
      DerivedFit.require(question, run.trace());
      run = derived(logged, question, safePoint, hasSpareThread);
    }
    if (additions.counted().isEmpty()) {
      return run.trace();
    }
    var own = new AddedColumns(run.trace());
    Deriver.listValues(additions, own, new ListingAllowance(safePoint));
    var second = DerivedColumns.listValues(run, additions, new ListingAllowance(safePoint));
    return agreed(own.build(), second, question).trace();
  }

  /** The engine's failure comes first, whichever of them has met its own sooner. */
  private static Run derived(
      Run logged, Question question, SafePoint safePoint, boolean hasSpareThread) {
    long steps = Additions.mostSteps(logged.events());
    SafePoint its = hasSpareThread ? SafePoint.ON_INTERRUPT : safePoint;
    var second =
        new FutureTask<>(() -> DerivedColumns.derive(logged, question, Meter.of(steps, its)));
    if (hasSpareThread && logged.events() >= LEAST_EVENTS_FOR_A_THREAD) {
      Thread.ofPlatform().name("derive").daemon().start(second);
    }
    try {
      var own = new AddedColumns(logged.trace());
      Deriver.derive(question, own, Meter.of(steps, safePoint));
      Trace built = own.build();
      second.run(); // Unless it has begun.
      return agreed(built, second.get(), question);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case ArithmeticException _ -> throw DerivedFit.overflow(question.query());
        case Error error -> throw error;
        default -> throw (RuntimeException) e.getCause();
      }
    } finally {
      second.cancel(true);
    }
  }

  private static Run agreed(Trace own, ComputedColumns second, Question question) {
    Run extended = Run.audited(own);
    if (second.differenceFrom(extended).orElse(null) instanceof String name) {
      throw new Unconfirmed(question, "derive", "it computes other values for " + Json.quote(name));
    }
    return extended;
  }
}
