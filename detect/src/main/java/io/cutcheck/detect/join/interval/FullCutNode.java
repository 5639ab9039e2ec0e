package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.order.CutBounds;
import io.cutcheck.trace.Trace;

/** {@code ended}: whether every process has done all its events. */
public final class FullCutNode extends ScalarNode {
  private final Trace trace;
  private final CutBounds bounds;
  private int openProcess;

  public FullCutNode(Trace trace, CutBounds bounds) {
    this.trace = trace;
    this.bounds = bounds;
  }

  @Override
  public void evaluate() {
    set(1);
    for (int process = trace.processNames().size() - 1; process >= 0 && !isFalse(); process--) {
      int last = trace.events().countOf(process);
      if (bounds.low(process) < last) {
        openProcess = process;
        set(0, bounds.high(process) == last ? 1 : 0);
      }
    }
  }

  @Override
  protected void propose(SplitCandidates candidates) {
    candidates.propose(null, openProcess, trace.events().countOf(openProcess), 1);
  }
}
