package io.cutcheck.detect.window;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.Enclosure;
import io.cutcheck.detect.bind.Binder;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.MemoryLimit;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.normal.NormalForm;
import io.cutcheck.detect.order.CutBox;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.search.WorkerSession;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.detect.window.WrittenStretches.Stretch;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Query;
import io.cutcheck.query.Tolerance;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.Derivation;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Writes a {@code possibly} or a peak out, and searches the windows of a whole run. What stays open
 * is no worse than the run's own schedule.
 */
public record WindowSolver(EventOrder order, Binder binder, WindowSizes sizes, Workers workers) {
  /** The checker may give the solver windows of so many events, even if the engine gave it none. */
  private static final int LEAST_WIDEST = 1_000;

  /**
   * Empty if the query can't even be evaluated at one cut.
   *
   * @param term the expression on the whole run, if it has been written out already
   * @param preparing pays for writing out, and as much again for the schedule
   * @param solving pays for the windows
   */
  public Optional<Enclosure> enclose(
      Query query, Optional<Term> term, Tolerance tolerance, Meter preparing, Meter solving) {
    long sign = query.modality() == Modality.LOWEST ? -1 : 1;
    boolean isPeak = query.modality().isPeak();
    Expr expr = isPeak ? NormalForm.of(query.predicate()) : NormalForm.preparedFor(query);
    Meter following = preparing.forOtherThread(preparing.remaining());
    BestCut best;
    try {
      CutBox start = CutBox.at(order.events(), order.least());
      CutFunction first = writtenOut(expr, isPeak, start, following).times(sign);
      best = new BestCut(start.low(), first.within(start, following).least);
    } catch (OutOfSteps | MemoryLimit.Exceeded | ArithmeticException _) {
      return Optional.empty();
    }
    var windows = new TickWindows(order, sizes);
    var written =
        new WrittenStretches(
            windows, (box, meter) -> writtenOut(expr, isPeak, box, meter).times(sign), true);
    written.writeAll(
        term.map(it -> meter -> new CutFunctionCompiler(order.trace(), meter).of(it).times(sign)),
        preparing);
    // The solver's cuts soon pass the schedule's, which then can only matter for a tolerance.
    // A sweep is quicker even then.
    boolean followsFirst =
        !tolerance.isNone() && written.all().stream().anyMatch(it -> it.cases() == null);
    if (followsFirst) {
      best = ScheduleFollower.improve(best, windows, written, following);
    }
    var task = new WindowTask(windows, written, solving.safePoint());
    var search = new WindowSearch(task, best, tolerance, solving);
    if (solving.remaining() > 0) {
      try (WorkerSession session = workers.openSession(task)) {
        if (session.isForAnotherTask()) {
          return Optional.empty();
        }
        search.run(session);
      }
    }
    WindowLedger ledger = search.ledger();
    solving.charge(ledger.steps);
    if (!followsFirst && !tolerance.allows(ledger.best.value(), ledger.bound())) {
      ledger.offer(ScheduleFollower.improve(ledger.best, windows, written, following));
    }
    return Optional.of(
        new Enclosure(
            ledger.best.cut(),
            sign * ledger.best.value(),
            limits(ledger, windows, written, sign),
            search.progress().share()));
  }

  /** For a {@code definitely}. Empty unless a {@linkplain GateSolver gate} shows that it holds. */
  public Optional<Decision.Held> findGate(Query query, Meter preparing, Meter solving) {
    Expr negation = NormalForm.of(new Expr.Not(query.predicate(), query.predicate().span()));
    var windows = new TickWindows(order, sizes);
    var written =
        new WrittenStretches(
            windows, (box, meter) -> writtenOut(negation, false, box, meter), false);
    written.writeAll(Optional.empty(), preparing);
    return new GateSolver(windows, written, solving).prove();
  }

  /** The solver's, and then those of bounds alone, which are quicker to confirm. */
  private List<Enclosure.Bound> limits(
      WindowLedger ledger, TickWindows windows, WrittenStretches written, long sign) {
    Derivation proof = proof(ledger, windows, written);
    long plain = written.all().stream().mapToLong(Stretch::bound).max().orElseThrow();
    return LongStream.of(ledger.bound(), plain, Math.max(plain, written.loosestBound()))
        .filter(it -> it >= ledger.bound() && it != WrittenStretches.UNBOUNDED)
        .distinct()
        .mapToObj(it -> new Enclosure.Bound(sign * it, proof))
        .toList();
  }

  private Derivation proof(WindowLedger ledger, TickWindows windows, WrittenStretches written) {
    var starts = (BitSet) ledger.starts.clone();
    int widest = ledger.widest;
    for (Stretch stretch : written.all()) {
      if (stretch.cases() != null) {
        CaseTiling.addStarts(stretch.cases(), stretch.ticks(), ledger.bound(), windows, starts);
        widest = Math.max(widest, written.widestPiece());
      }
    }
    return new Derivation.SolvedWindows(
        starts.stream().filter(it -> it > 0).map(order.timeline()::hubEvent).toArray(),
        Math.max(LEAST_WIDEST, widest),
        Math.max(widest, written.widestPiece()));
  }

  private CutFunction writtenOut(Expr expr, boolean isPeak, CutBox box, Meter meter) {
    var formulas = new FormulaFactory(meter, order.events().count());
    Binder within = binder.within(box);
    return new CutFunctionCompiler(order.trace(), meter)
        .of(isPeak ? within.bindTerm(expr, formulas) : within.bind(expr, formulas));
  }
}
