package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.join.column.ExtremeTree;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.ValueType;

/** Reads a map's value at a key, or whether it has the key, over a range of states. */
public final class EntryNode extends ScalarNode {
  private static final int LONGEST_SCAN = 32;

  private final StateRange state;
  private final ScalarNode key;
  private final KeyHistory history;
  private final MapVariable map;
  private final boolean presence;
  private ExtremeTree extremes;
  private int firstSlot;
  private int lastSlot;

  public EntryNode(StateRange state, ScalarNode key, KeyHistory history, boolean presence) {
    this.state = state;
    this.key = key;
    this.history = history;
    this.map = history.map();
    this.presence = presence;
  }

  @Override
  public void evaluate() {
    key.evaluate();
    if (!key.isPoint()) {
      boolean isCondition = presence || map.type() == ValueType.BOOLEAN;
      set(isCondition ? 0 : Long.MIN_VALUE, isCondition ? 1 : Long.MAX_VALUE);
      return;
    }
    state.load();
    history.seek(state.process(), key.min());
    firstSlot = history.slotAt(state.from());
    set(firstSlot < history.firstSlot() ? 0 : valueOf(firstSlot));
    if (firstSlot + 1 == history.endSlot() || history.stateOf(firstSlot + 1) > state.to()) {
      return;
    }
    lastSlot = history.slotAt(state.to());
    if (lastSlot - firstSlot <= LONGEST_SCAN) {
      for (int slot = firstSlot + 1; slot <= lastSlot; slot++) {
        include(valueOf(slot), valueOf(slot));
      }
    } else {
      if (extremes == null) {
        extremes = new ExtremeTree(map.changeCount(), this::valueOf);
      }
      extremes.include(firstSlot + 1, lastSlot, this);
    }
  }

  private long valueOf(int slot) {
    int change = map.changeAt(slot);
    return map.isRemoval(change) ? 0 : presence ? 1 : map.value(change);
  }

  @Override
  protected void propose(SplitCandidates candidates) {
    if (key.isPoint()) {
      int middle = (firstSlot + lastSlot + 1) >>> 1;
      state.proposeSplit(history.stateOf(middle), lastSlot - firstSlot, candidates);
    } else {
      key.proposeSplits(candidates);
    }
  }
}
