package io.cutcheck.cluster.gate.history;

import io.cutcheck.cluster.catalog.gate.BugRecord;
import io.cutcheck.cluster.catalog.gate.Rate;
import java.util.OptionalInt;
import org.apache.commons.statistics.distribution.HypergeometricDistribution;

/**
 * All of the gate's statistics: Fisher's exact test.
 *
 * @param level how seldom chance must bring something about
 */
public record FisherTest(double level) {
  /** Small counts can have just the chance in question, and rounding must not decide then. */
  private static final double ROUNDING = 1e-9;

  /** Whether it is far above the allowance, and not by chance. */
  public boolean exceeds(Rate rate, Rate allowance) {
    return rate.isFarAbove(allowance) && isUnlikely(rate, allowance);
  }

  public boolean exceeds(Rate rate, AllowedRates allowance) {
    return exceeds(rate, allowance.one()) || exceeds(rate, allowance.other());
  }

  /** The fewest failures among so many runs that exceed the allowance; none if not even all do. */
  public OptionalInt leastExceeding(int runs, AllowedRates allowance) {
    int within = 0;
    int beyond = runs + 1;
    while (beyond - within > 1) {
      int middle = (within + beyond) >>> 1;
      if (exceeds(new Rate(middle, runs), allowance)) {
        beyond = middle;
      } else {
        within = middle;
      }
    }
    return beyond > runs ? OptionalInt.empty() : OptionalInt.of(beyond);
  }

  /** The run that opened the bug is left out, since the count was chosen to begin with it. */
  boolean rulesOutAbsence(BugRecord bug) {
    Rate seen = bug.untilLastSeen();
    return seen.failed() > 1
        && bug.absentRuns() > 0
        && isUnlikely(new Rate(seen.failed() - 1, seen.runs() - 1), new Rate(0, bug.absentRuns()));
  }

  /** That these runs get so many, if the failures of both fall evenly on the runs of both. */
  public boolean isUnlikely(Rate rate, Rate other) {
    Rate both = rate.plus(other);
    var even = HypergeometricDistribution.of(both.runs(), both.failed(), rate.runs());
    // The tail's first term mostly settles it, at a fraction of the cost.
    return even.probability(rate.failed()) < level
        && even.survivalProbability(rate.failed() - 1) < level * (1 - ROUNDING);
  }
}
