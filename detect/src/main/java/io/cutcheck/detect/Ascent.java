package io.cutcheck.detect;

import java.util.Optional;

/**
 * The answer to one question of a climb: whether a peak's expression passes some value.
 *
 * @param summit present if the engine has found the peak instead. The decision is then its witness
 */
public record Ascent(Decision decision, Optional<Ascent.Summit> summit) {
  /** The value at the witness, and why it is never passed. */
  public record Summit(long value, Decision.NeverHeld proof) {}
}
