package io.cutcheck.detect.search;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.Trace;

/**
 * The steps that one question may take. Planning in proportion to the size of the run is free, so
 * that the fast methods answer even with a budget of 0. The budget pays for further planning, then
 * for the search, and what is left goes to the checker. For one thread.
 */
public final class Budget {
  /** Several seconds on one core. */
  public static final long DEFAULT_STEPS = 1_000_000_000;

  /** Planning ends here whatever the budget, so all budgets that reach the search share a plan. */
  private static final long MOST_PAID_FOR_PLANNING = DEFAULT_STEPS / 2;

  private final long steps;
  private final long free;
  private final Meter planning;
  private long searched;

  public Budget(Trace trace, long steps, SafePoint safePoint) {
    this(trace, steps, Long.MAX_VALUE, safePoint);
  }

  /** For one of several questions that share their free steps, of which so many are left. */
  public Budget(Trace trace, long steps, long mostFree, SafePoint safePoint) {
    this.steps = steps;
    this.free = Math.min(mostFree, freeSteps(trace));
    this.planning = Meter.of(free + Math.min(steps, MOST_PAID_FOR_PLANNING), safePoint);
  }

  /** The planning that any one question on the run may take, beyond its budget. */
  public static long freeSteps(Trace trace) {
    return EngineLimits.FREE_STEPS + EngineLimits.FREE_STEPS_PER_EVENT * trace.events().count();
  }

  /** A budget for work that only an interrupt stops. */
  public static Budget of(Trace trace, long steps) {
    return new Budget(trace, steps, SafePoint.ON_INTERRUPT);
  }

  /** The budget as it was given. */
  public long steps() {
    return steps;
  }

  /** The meter for all work before the search. */
  public Meter planning() {
    return planning;
  }

  /** A meter for writing a question out once more, when planning may have spent its own. */
  public Meter forWritingOut(Trace trace) {
    return planning.forOtherThread(freeSteps(trace));
  }

  /** A meter for the windows, which come after the search has spent the budget. */
  public Meter forWindows(Trace trace) {
    int events = trace.events().count();
    long most =
        events < EngineLimits.LEAST_EVENTS_FOR_WINDOWS
            ? 0
            : EngineLimits.WINDOW_STEPS_PER_EVENT * events;
    return planning.forOtherThread(
        Math.min(most, EngineLimits.WINDOW_BUDGETS * Math.min(steps, most)));
  }

  /** Whether planning ran out of steps that a larger budget would have paid for. */
  public boolean stoppedPlanning() {
    return planning.remaining() == 0 && steps < MOST_PAID_FOR_PLANNING;
  }

  /** The steps of planning and searching so far, the free ones too. */
  public long used() {
    return planning.used() + searched;
  }

  public long remaining() {
    long planned = Math.clamp(planning.used() - free, 0, MOST_PAID_FOR_PLANNING);
    return Math.max(0, steps - planned - searched);
  }

  /** A search counts its own steps, since its units may run on other machines. */
  public void chargeSearch(long count) {
    searched += count;
  }
}
