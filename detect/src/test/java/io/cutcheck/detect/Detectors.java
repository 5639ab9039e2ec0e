package io.cutcheck.detect;

import io.cutcheck.detect.rules.RuleTable;
import io.cutcheck.detect.rules.join.RelationalFormRule;
import io.cutcheck.trace.Trace;

/** Detectors for tests of particular rules. */
public final class Detectors {
  private Detectors() {}

  /** On a small run a join always ends, so the rules behind it would never be reached. */
  public static Detector withoutJoins(Trace trace) {
    return new Detector(
        trace,
        RuleTable.RULES.stream().filter(it -> !(it.rule() instanceof RelationalFormRule)).toList());
  }
}
