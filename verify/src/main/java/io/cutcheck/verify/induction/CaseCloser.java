package io.cutcheck.verify.induction;

import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.term.GroundTerm;

/** The exact search, for the few boxes that bounds do not settle. */
public interface CaseCloser {
  /** Whether the condition is false at every consistent cut of the box. */
  boolean isNeverTrue(GroundTerm condition, CutInterval box);
}
