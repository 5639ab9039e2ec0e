package io.cutcheck.detect.search;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.Trace;
import java.util.OptionalLong;

/**
 * The steps that one question may take. Planning in proportion to the size of the run is free, so
 * that the fast methods answer even with a budget of 0. The budget pays for further planning, then
 * for the windows and the search, and what is left goes to the checker. For one thread.
 */
public final class Budget {
  /** Several seconds on one core. */
  public static final long DEFAULT_STEPS = 1_000_000_000;

  /** Planning ends here whatever the budget, so all budgets that reach the search share a plan. */
  private static final long MOST_PAID_FOR_PLANNING = DEFAULT_STEPS / 2;

  private final Trace trace;
  private final long steps;
  private final long free;
  private final Meter planning;
  private long searched;
  private long solved;

  /** Steps that the checker has used, or that have been set aside. */
  private long withdrawn;

  /** Steps that only the windows and the check of their proof can use. */
  private long setAside;

  public Budget(Trace trace, long steps, SafePoint safePoint) {
    this(trace, steps, Long.MAX_VALUE, safePoint);
  }

  private Budget(Trace trace, long steps, long mostFree, SafePoint safePoint) {
    this.trace = trace;
    this.steps = steps;
    this.free = Math.min(mostFree, freeSteps(trace));
    this.planning = Meter.of(free + Math.min(steps, MOST_PAID_FOR_PLANNING), safePoint);
  }

  /** The budget that was stated, or else the default, most of which is set aside for windows. */
  public static Budget of(Trace trace, OptionalLong stated, SafePoint safePoint) {
    var budget = new Budget(trace, stated.orElse(DEFAULT_STEPS), safePoint);
    budget.setAside = stated.isPresent() ? 0 : budget.defaultForWindows();
    return budget;
  }

  /** What is left, for the next of several questions that have so many free steps together. */
  public Budget rest(long mostFree) {
    var next = new Budget(trace, remaining(), mostFree, planning.safePoint());
    next.setAside = setAside;
    return next;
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
  public Meter forWritingOut() {
    return planning.forOtherThread(freeSteps(trace));
  }

  private long defaultForWindows() {
    int events = trace.events().count();
    if (EngineLimits.WINDOWS_FIRST) {
      return DEFAULT_STEPS;
    }
    return events < EngineLimits.LEAST_EVENTS_FOR_WINDOWS
        ? 0
        : Math.min(
            EngineLimits.DEFAULT_WINDOW_STEPS,
            EngineLimits.DEFAULT_WINDOW_STEPS_PER_EVENT * events);
  }

  /** Before a search that goes first: a large budget then does no worse than the default. */
  public void setAsideForWindows() {
    if (setAside == 0) {
      setAside = Math.clamp((remaining() - DEFAULT_STEPS) / 2, 0, defaultForWindows());
      withdrawn += setAside;
    }
  }

  /** The engine's share of the steps for windows. The rest is for the check of their proof. */
  public long forWindows() {
    return defaultForWindows() == 0 ? 0 : withSetAside() / 100 * EngineLimits.WINDOW_PERCENT;
  }

  /** If they have a proof, also sets aside what its check may take. */
  public void chargeWindows(long count, boolean hasProof) {
    long needed =
        hasProof
            ? Math.min(count, Long.MAX_VALUE / 100) * 100 / EngineLimits.WINDOW_PERCENT
            : count;
    long more = Math.clamp(needed - setAside, 0, remaining());
    withdrawn += more;
    solved += count;
    setAside = Math.max(0, setAside + more - count);
  }

  /** Takes what the checker has used beyond its free steps, from the set-aside ones if it may. */
  public void chargeCheck(long count, boolean isOfWindows) {
    long aside = isOfWindows ? Math.min(count, setAside) : 0;
    setAside -= aside;
    withdrawn += count - aside;
  }

  /** What is left for windows, or for the check of their proof. */
  public long withSetAside() {
    return remaining() + setAside;
  }

  /** A budget to suggest in place of this unspent one, if nothing tells how much is needed. */
  public long larger() {
    return Math.max(DEFAULT_STEPS, 4 * Math.min(withSetAside(), Long.MAX_VALUE / 4));
  }

  /** Whether planning ran out of steps that a larger budget would have paid for. */
  public boolean stoppedPlanning() {
    return planning.remaining() == 0 && steps < MOST_PAID_FOR_PLANNING;
  }

  /** The steps of planning and searching so far, the free ones too. */
  public long used() {
    return planning.used() + searched + solved;
  }

  public long remaining() {
    long planned = Math.clamp(planning.used() - free, 0, MOST_PAID_FOR_PLANNING);
    return Math.max(0, steps - planned - searched - withdrawn);
  }

  /** A search counts its own steps, since its units may run on other machines. */
  public void chargeSearch(long count) {
    searched += count;
  }
}
