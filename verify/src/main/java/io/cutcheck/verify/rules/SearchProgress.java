package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;

/**
 * Ends a long depth-first search that would not finish in the steps that are left, or in the most
 * that a search may take. The parts of a case are taken to be equally hard (Knuth 1975), and the
 * rest to go at the latest pace.
 */
final class SearchProgress {
  /** The pace is measured over so many steps, and the first stretch does not count. */
  private static final long STRETCH = CheckerLimits.STEPS / 2;

  private final Meter meter;
  private final long longest;

  /** The share of the whole search that each open case has. The last is the next. */
  private final DoubleArrayList shares = new DoubleArrayList();

  private double closedInStretch;
  private long stretchStart;
  private boolean isFirstStretch = true;

  SearchProgress(Meter meter, long longest, int cases) {
    this.longest = longest;
    this.meter = meter;
    this.stretchStart = meter.used();
    shares.add(1);
    divided(cases);
  }

  /** The next case has been replaced by so many; by none, if it is closed. */
  void divided(int parts) {
    double share = shares.popDouble();
    closedInStretch += parts == 0 ? share : 0;
    for (int part = 0; part < parts; part++) {
      shares.add(share / parts);
    }
    long steps = meter.used() - stretchStart;
    if (steps >= STRETCH) {
      double left = shares.doubleStream().sum();
      if (!isFirstStretch
          && left * steps > closedInStretch * Math.min(meter.remaining(), longest)) {
        throw new CheckerLimitReached(
            "the checker's search would take too long; verify --budget gives it more");
      }
      isFirstStretch = false;
      closedInStretch = 0;
      stretchStart = meter.used();
    }
  }
}
