package io.cutcheck.detect.window;

import io.cutcheck.detect.Enclosure;
import io.cutcheck.detect.bind.Binder;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.MemoryLimit;
import io.cutcheck.detect.normal.NormalForm;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Query;
import io.cutcheck.query.Tolerance;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import java.util.Optional;

/**
 * Writes a {@code possibly} or a peak out, follows the run's own schedule, and then searches the
 * windows of a whole run.
 *
 * @param fewEvents a window with so many events is not worth halving
 */
public record WindowSolver(EventOrder order, Binder binder, int fewEvents) {
  /** Encoding a window costs about as much as so many events do. */
  public static final int FEW_EVENTS = 200;

  /**
   * Empty if the query can't be written out.
   *
   * @param preparing pays for writing out and for the schedule
   * @param solving pays for the windows
   */
  public Optional<Enclosure> enclose(
      Query query, Tolerance tolerance, Meter preparing, Meter solving) {
    try {
      long sign = query.modality() == Modality.LOWEST ? -1 : 1;
      CutFunction function = writtenOut(query, preparing).times(sign);
      var best = new BestCut(order, function, preparing);
      try {
        best.followSchedule(function, preparing);
      } catch (OutOfSteps _) {
        // The best cut so far stands.
      }
      var search = new WindowSearch(order, function, best, fewEvents, solving);
      search.run(tolerance);
      return Optional.of(
          new Enclosure(
              best.cut(), sign * best.value(), sign * search.bound(), search.derivation()));
    } catch (OutOfSteps | MemoryLimit.Exceeded | ArithmeticException _) {
      return Optional.empty();
    }
  }

  private CutFunction writtenOut(Query query, Meter meter) {
    var formulas = new FormulaFactory(meter, order.events().count());
    return new CutFunctionCompiler(order.trace(), meter)
        .of(
            query.modality().isPeak()
                ? binder.bindTerm(NormalForm.of(query.predicate()), formulas)
                : binder.bind(NormalForm.preparedFor(query), formulas));
  }
}
