package io.cutcheck.detect;

import io.cutcheck.query.proof.Derivation;

/**
 * What the windows have shown of a peak, or of a predicate as 0 for false and 1 for true.
 *
 * @param reached the value at the cut
 * @param limit the derivation shows that no cut goes beyond this
 */
public record Enclosure(int[] cut, long reached, long limit, Derivation derivation) {
  private static final String METHOD = "windows";

  public Decision.Held witness() {
    return new Decision.Held(METHOD, cut);
  }

  public Decision.NeverHeld refutation() {
    return new Decision.NeverHeld(
        METHOD, "all cuts: windows halves the run, and bounds each part by a solver", derivation);
  }
}
