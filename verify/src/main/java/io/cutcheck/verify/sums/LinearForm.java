package io.cutcheck.verify.sums;

import io.cutcheck.verify.term.GroundTerm.Threshold;

/**
 * A term as a weighted count of events. At every consistent cut, the term lies between {@code low}
 * and {@code high}, each plus {@code unit} times the cut's weight. The two are equal unless the
 * term has parts that are not linear.
 */
public record LinearForm(EventWeights weights, long unit, long low, long high) {
  /** The form of the threshold's left side, once it is written as "at least 0". */
  LinearForm margin(Threshold threshold) {
    long least = Math.subtractExact(low, threshold.bound());
    long most = Math.subtractExact(high, threshold.bound());
    return threshold.reached()
        ? new LinearForm(weights, unit, least, most)
        : new LinearForm(weights, Math.negateExact(unit), ~most, ~least);
  }

  public boolean isExact() {
    return low == high;
  }
}
