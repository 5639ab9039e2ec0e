package io.cutcheck.detect;

import io.cutcheck.query.proof.Derivation;
import java.util.List;
import java.util.Locale;

/**
 * What the windows have shown of a peak, or of a predicate as 0 for false and 1 for true.
 *
 * @param reached the value at the cut
 * @param limits the tightest first. There is none if some window is too large to write out
 * @param share of the ticks, in which no cut goes beyond the value that was reached
 */
public record Enclosure(int[] cut, long reached, List<Bound> limits, double share) {
  private static final String METHOD = "windows";

  /** The derivation shows that no cut goes beyond the value. */
  public record Bound(long value, Derivation derivation) {
    public Decision.NeverHeld refutation() {
      return new Decision.NeverHeld(
          METHOD, "all cuts: windows halves the run, and bounds each part by a solver", derivation);
    }
  }

  public boolean isExact() {
    return !limits.isEmpty() && limits.getFirst().value == reached;
  }

  public Decision.Incomplete open(long suggestedBudget) {
    return new Decision.Incomplete(
        METHOD,
        String.format(
            Locale.ROOT, "about %.1f%% of the run, window by window", Math.min(99.9, 100 * share)),
        suggestedBudget);
  }

  public Decision.Held witness() {
    return new Decision.Held(METHOD, cut);
  }
}
