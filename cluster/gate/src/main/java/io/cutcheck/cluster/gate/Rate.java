package io.cutcheck.cluster.gate;

import io.cutcheck.view.issues.NightFailures;
import java.util.Comparator;
import org.apache.commons.statistics.distribution.BinomialDistribution;
import org.apache.commons.statistics.distribution.HypergeometricDistribution;

/** So many runs failed, of so many that decided the question. */
record Rate(int failed, int runs) {
  static final Rate NONE = new Rate(0, 0);
  static final Comparator<Rate> LOWEST_FIRST = Comparator.comparingDouble(Rate::share);

  /** Small counts can have just the chance in question, and rounding must not decide then. */
  private static final double ROUNDING = 1e-9;

  double share() {
    return failed == 0 ? 0 : (double) failed / runs;
  }

  boolean isRare() {
    return NightFailures.isRare(failed, runs);
  }

  /** Whether it fails over twice as often, or passes under half as often. */
  boolean isFarAbove(Rate other) {
    return (long) failed * other.runs > 2L * other.failed * runs
        || 2L * (runs - failed) * other.runs < (long) (other.runs - other.failed) * runs;
  }

  /** Whether it is far above the other, and both would seldom come from one rate. */
  boolean exceeds(Rate other, double chance) {
    return isFarAbove(other) && isUnlikelyBeside(other, chance);
  }

  /**
   * Whether these runs would seldom get so many, if the failures of both fell evenly on the runs of
   * both: Fisher's exact test.
   */
  boolean isUnlikelyBeside(Rate other, double chance) {
    var even = HypergeometricDistribution.of(runs + other.runs, failed + other.failed, runs);
    // The tail's first term mostly settles it, at a fraction of the cost.
    return even.probability(failed) < chance
        && even.survivalProbability(failed - 1) < chance * (1 - ROUNDING);
  }

  /** That so many of these runs would fail, or more, if each did with that chance. */
  double chanceAt(double share) {
    return BinomialDistribution.of(runs, share).survivalProbability(failed - 1);
  }

  /** The logarithm of how much likelier both counts are at their own rates than at one. */
  double evidenceAgainst(Rate other) {
    return logLikelihood() + other.logLikelihood() - plus(other).logLikelihood();
  }

  private double logLikelihood() {
    return failed == 0 || failed == runs
        ? 0
        : failed * Math.log(share()) + (runs - failed) * Math.log1p(-share());
  }

  Rate minus(Rate part) {
    return new Rate(failed - part.failed, runs - part.runs);
  }

  Rate plus(Rate other) {
    return new Rate(failed + other.failed, runs + other.runs);
  }
}
