package io.cutcheck.verify.rules;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.verify.column.RunColumns;
import io.cutcheck.verify.ground.Grounding;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.order.WindowCache;
import io.cutcheck.verify.solved.Tiling;
import io.cutcheck.verify.sums.LinearForms;
import io.cutcheck.verify.term.GroundTerm;
import java.util.Arrays;
import java.util.Optional;

/**
 * Settles claims about all cuts or all schedules of one run under one order, by grounding the
 * predicate. An answer never depends on the derivation, only whether there is one before the steps
 * run out. Keep one for all questions, which then share their work.
 */
public final class GroundChecker {
  private final HappenedBefore order;
  private final RunColumns columns;
  private final WindowCache windowCache;
  private final long longestSearch;

  /** A search that looks like taking more than {@code longestSearch} further steps is given up. */
  public GroundChecker(HappenedBefore order, RunColumns columns, long longestSearch) {
    this.longestSearch = longestSearch;
    this.order = order;
    this.columns = columns;
    this.windowCache = new WindowCache(order);
  }

  /** A consistent cut at which the predicate is true, or nothing if there is none. */
  public Optional<int[]> trueCut(Expr predicate, Derivation derivation, Meter meter) {
    if (derivation instanceof Derivation.SolvedWindows step) {
      return solve(predicate, windowCache.whole(), step, meter).map(this::withoutTicks);
    }
    return refutations(new LinearForms(order.run(), meter), derivation, meter)
        .counterexample(ground(predicate, derivation, meter), windowCache.whole(), derivation)
        .map(this::withoutTicks);
  }

  /** Whether every schedule passes a cut at which the predicate is true. */
  public boolean isUnavoidable(Expr predicate, Derivation derivation, Meter meter) {
    if (derivation instanceof Derivation.Bottleneck gate
        && gate.inside() instanceof Derivation.SolvedWindows step
        && solve(new Expr.Not(predicate, predicate.span()), inside(gate, meter), step, meter)
            .isEmpty()) {
      return true;
    }
    GroundTerm term = ground(predicate, derivation, meter);
    LinearForms forms = new LinearForms(order.run(), meter);
    var refutations = refutations(forms, derivation, meter);
    var replay = new UnavoidabilityReplay(windowCache.whole(), forms, refutations, meter);
    return replay.shows(term, derivation)
        || !AvoidanceSearch.canAvoid(term, windowCache.whole(), meter);
  }

  /**
   * The cuts of a bottleneck.
   *
   * @throws InvalidStep if a schedule can miss it
   */
  public CutInterval inside(Derivation.Bottleneck step, Meter meter) {
    return BottleneckCheck.inside(step, windowCache.whole(), meter);
  }

  /** Why this is not a way from the empty cut to the full one through consistent cuts. */
  public Optional<String> scheduleFault(Schedule schedule, Meter meter) {
    return ScheduleCheck.fault(order, schedule, meter);
  }

  /** The first cut of a faultless schedule at which the predicate is true, if there is one. */
  public Optional<int[]> trueCutOn(Expr predicate, Schedule schedule, Meter meter) {
    GroundTerm term = ground(predicate, Derivation.BOUNDS, meter);
    return ScheduleCheck.firstTrueCut(term, windowCache.whole(), schedule, meter);
  }

  private Optional<int[]> solve(
      Expr predicate, CutInterval cuts, Derivation.SolvedWindows step, Meter meter) {
    return Tiling.trueCut(it -> Grounding.within(predicate, it, columns, meter), cuts, step, meter);
  }

  /** The step {@code induction} is made here, while the compared sums are still whole. */
  private GroundTerm ground(Expr predicate, Derivation first, Meter meter) {

    return Grounding.of(
        predicate,
        first instanceof Derivation.Induction,
        needsOnlyBounds(first),
        order,
        columns,
        meter);
  }

  private static boolean needsOnlyBounds(Derivation step) {
    return switch (step) {
      case Derivation.Repayment it ->
          Derivation.BOUNDS.equals(it.rest()) || needsOnlyBounds(it.rest());
      case Derivation.Boxes it -> Derivation.BOUNDS.equals(it.rest());
      case Derivation.Lockstep it ->
          Derivation.BOUNDS.equals(it.rest()) || needsOnlyBounds(it.rest());
      default -> false;
    };
  }

  private RefutationReplay refutations(LinearForms forms, Derivation first, Meter meter) {
    var refuter = new Refuter(forms, windowCache, allowance(first), meter);
    return new RefutationReplay(forms, windowCache, refuter, meter);
  }

  private SearchPace.Allowance allowance(Derivation first) {
    return new SearchPace.Allowance(longestSearch, first instanceof Derivation.Searched);
  }

  private int[] withoutTicks(int[] cut) {
    return Arrays.copyOf(cut, order.tickProcess());
  }
}
