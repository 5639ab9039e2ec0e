package io.cutcheck.detect.join.interval;

/** Reads something that the run keeps for every state, such as a timestamp, with no search. */
public final class PerStateNode extends ScalarNode {
  /** A value of each state of each process. */
  @FunctionalInterface
  public interface StateFunction {
    long valueAt(int process, int state);
  }

  private final StateRange state;
  private final StateFunction function;
  private final ScalarNode overRanges;

  /** {@code overRanges} bounds the same values; it is null if they never fall along a process. */
  public PerStateNode(StateRange state, StateFunction function, ScalarNode overRanges) {
    this.state = state;
    this.function = function;
    this.overRanges = overRanges;
  }

  @Override
  public void evaluate() {
    state.load();
    if (state.from() == state.to()) {
      set(function.valueAt(state.process(), state.from()));
    } else if (overRanges == null) {
      set(
          function.valueAt(state.process(), state.from()),
          function.valueAt(state.process(), state.to()));
    } else {
      overRanges.evaluate();
      set(overRanges.min(), overRanges.max());
    }
  }

  @Override
  protected void propose(SplitCandidates candidates) {
    if (overRanges == null) {
      state.proposeHalving(candidates);
    } else {
      overRanges.proposeSplits(candidates);
    }
  }
}
