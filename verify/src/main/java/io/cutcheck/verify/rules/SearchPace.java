package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.limits.SearchTooLong;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;

/**
 * Ends a long depth-first search that would not finish in the steps that it may take. The parts of
 * a case are taken to be equally hard (Knuth 1975), and the rest to go at the pace of the latest
 * half of the search. That is tested each time the steps have doubled.
 */
final class SearchPace {
  private static final long FIRST_TEST = CheckerLimits.STEPS / 16;

  /** Before the usual steps are used, the estimate must be so many times too large. */
  private static final int EARLY_MARGIN = 8;

  private final Meter meter;
  private final Allowance allowance;
  private final long start;

  /** The share of the whole search that each open case has. The last is the next. */
  private final DoubleArrayList shares = new DoubleArrayList();

  private long nextTest = FIRST_TEST / 2;
  private double closedSinceTest;

  /**
   * @param longest the most further steps that a search may look like taking
   * @param isEven whether its cases are much alike, as in a search of all cuts, so that an early
   *     estimate can be trusted
   */
  record Allowance(long longest, boolean isEven) {}

  SearchPace(Meter meter, Allowance allowance, int cases) {
    this.meter = meter;
    this.allowance = allowance;
    this.start = meter.used();
    shares.add(1);
    divided(cases);
  }

  /** The next case has been replaced by so many; by none, if it is closed. */
  void divided(int parts) {
    double share = shares.popDouble();
    closedSinceTest += parts == 0 ? share : 0;
    for (int part = 0; part < parts; part++) {
      shares.add(share / parts);
    }
    if (meter.used() - start >= nextTest) {
      boolean isEarly = nextTest < CheckerLimits.STEPS;
      double allowed = Math.min(meter.remaining(), allowance.longest);
      double needed = shares.doubleStream().sum() / closedSinceTest * (nextTest / 2);
      if (isEarly
          ? allowance.isEven && nextTest > FIRST_TEST && needed > EARLY_MARGIN * allowed
          : needed > allowed) {
        throw new SearchTooLong();
      }
      closedSinceTest = 0;
      nextTest *= 2;
    }
  }
}
