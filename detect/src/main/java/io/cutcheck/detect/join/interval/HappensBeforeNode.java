package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.order.Reachability;

/** {@code before(a, b)}. It only gains from an earlier a or a later b, so two corners bound it. */
public final class HappensBeforeNode extends Node {
  private final StateRange earlier;
  private final StateRange later;
  private final Reachability reachability;

  public HappensBeforeNode(StateRange earlier, StateRange later, Reachability reachability) {
    super(earlier.isSingle() && later.isSingle());
    this.earlier = earlier;
    this.later = later;
    this.reachability = reachability;
  }

  @Override
  public void evaluate(Batch batch) {
    earlier.load(batch);
    later.load(batch);
    for (int row = 0; row < batch.size(); row++) {
      boolean possibly = isBefore(row, earlier.from[row], later.to[row]);
      boolean single = earlier.from[row] == earlier.to[row] && later.from[row] == later.to[row];
      boolean surely = possibly && (single || isBefore(row, earlier.to[row], later.from[row]));
      low[row] = surely ? 1 : 0;
      high[row] = possibly ? 1 : 0;
    }
  }

  private boolean isBefore(int row, int state, int laterState) {
    return reachability.isBefore(earlier.process[row], state, later.process[row], laterState);
  }

  @Override
  public void propose(Batch batch, int[] rows, int count, Splits splits) {
    earlier.proposeEveryState(rows, count, splits);
    later.proposeEveryState(rows, count, splits);
  }
}
