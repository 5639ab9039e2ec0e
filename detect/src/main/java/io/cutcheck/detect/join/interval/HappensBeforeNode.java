package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.order.Reachability;

/** {@code before(a, b)}. It only gains from an earlier a or a later b, so two corners bound it. */
public final class HappensBeforeNode extends ScalarNode {
  private final StateRange earlier;
  private final StateRange later;
  private final Reachability reachability;

  public HappensBeforeNode(StateRange earlier, StateRange later, Reachability reachability) {
    this.earlier = earlier;
    this.later = later;
    this.reachability = reachability;
  }

  @Override
  public void evaluate() {
    earlier.load();
    later.load();
    boolean possibly = isBefore(earlier.from(), later.to());
    boolean single = earlier.from() == earlier.to() && later.from() == later.to();
    setTruth(possibly && (single || isBefore(earlier.to(), later.from())), possibly);
  }

  private boolean isBefore(int state, int laterState) {
    return reachability.isBefore(earlier.process(), state, later.process(), laterState);
  }

  @Override
  protected void propose(SplitCandidates candidates) {
    earlier.proposeHalving(candidates);
    later.proposeHalving(candidates);
  }
}
