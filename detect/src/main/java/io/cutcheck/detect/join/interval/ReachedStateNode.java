package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.order.CutBounds;

/** Whether the cut has reached a state: what makes an event or a message a member of its domain. */
public final class ReachedStateNode extends ScalarNode {
  private final StateRange state;
  private final CutBounds bounds;
  private int low;
  private int high;

  public ReachedStateNode(StateRange state, CutBounds bounds) {
    this.state = state;
    this.bounds = bounds;
  }

  @Override
  public void evaluate() {
    state.load();
    int process = state.process();
    if (state.to() > bounds.low(process) && state.from() <= bounds.high(process)) {
      bounds.narrowByTicks(process);
    }
    low = bounds.low(process);
    high = bounds.high(process);
    setTruth(state.to() <= low, state.from() <= high);
  }

  @Override
  protected void propose(SplitCandidates candidates) {
    if (state.from() <= low) {
      state.proposeSplit(low + 1, 1, candidates);
    } else if (state.to() > high) {
      state.proposeSplit(high + 1, 1, candidates);
    } else {
      // Of several events of one process, that nearest the middle of its bounds weighs most.
      int middle = (state.from() + state.to() + 1) >>> 1;
      candidates.propose(null, state.process(), middle, Math.min(middle - low, high - middle + 1));
    }
  }
}
