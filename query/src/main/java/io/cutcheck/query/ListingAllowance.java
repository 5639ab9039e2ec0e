package io.cutcheck.query;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.meter.SafePoint;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Bounds the lists of values that one question's {@code distinct}s need, whatever its budget. Each
 * column that is read adds enough for a few whole lists of it, so the bound is in proportion to the
 * run.
 */
public final class ListingAllowance {
  private static final long STEPS_FOR_ANY_RUN = 100_000_000;
  private static final int WHOLE_LISTS = 4;
  private static final int STEPS_TO_READ = 8;
  private static final int STEPS_PER_TERM = 4;

  /** Mostly for its memory. */
  private static final int STEPS_TO_KEEP = 512;

  private final Set<Optional<String>> columns = new HashSet<>();
  private final Meter meter;
  private long left = STEPS_FOR_ANY_RUN;

  public ListingAllowance(SafePoint safePoint) {
    meter = Meter.of(Long.MAX_VALUE, safePoint);
  }

  /**
   * Before a column of so many values is read for this expression.
   *
   * @throws OutOfSteps if that is too much
   */
  public void read(Expr counted, long values) {
    long steps = STEPS_TO_READ;
    Expr column = counted;
    for (; column instanceof Expr.Arithmetic term; column = term.left()) {
      steps += STEPS_PER_TERM;
    }
    if (columns.add(Additions.mapOfValues(column))) {
      left += WHOLE_LISTS * values * (STEPS_TO_READ + STEPS_TO_KEEP);
    }
    spend(values * steps);
  }

  /**
   * @throws OutOfSteps if they are too many
   */
  public void keep(long values) {
    spend(values * STEPS_TO_KEEP);
  }

  private void spend(long steps) {
    left -= steps;
    meter.allowOnly(left < 0 ? 0 : Long.MAX_VALUE);
    meter.charge(steps);
  }
}
