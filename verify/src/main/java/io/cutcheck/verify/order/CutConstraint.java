package io.cutcheck.verify.order;

import java.util.BitSet;

/** A condition on cuts that can push a moving cut past those that fail it. */
public interface CutConstraint {
  /** Consistency alone. */
  CutConstraint NONE = CausalClosure::close;

  /**
   * Closes the cut and moves it on, passing only cuts that fail the condition. False if none that
   * meets it is left.
   */
  boolean settle(CausalClosure cut);

  /** The messages that are in flight at no cut that meets the condition; null for none. */
  default BitSet neverInFlight() {
    return null;
  }
}
