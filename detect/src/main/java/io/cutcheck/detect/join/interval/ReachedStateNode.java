package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.order.Reachability;
import java.util.Optional;

/** Whether the cut has reached a state: what makes an event or a message a member of its domain. */
public final class ReachedStateNode extends Node {

  /** Asked where the bounds leave it open, since a cause is often several messages back. */
  private final Optional<Reachability> reachability;

  private final NameSlot name;
  private final StateRange state;
  private final CutBounds bounds;

  /** Unless its states are counted, a range is a member as soon as its first state is. */
  private final boolean counted;

  /** By row, the states that the state's process may be in. */
  private final int[] least = new int[Batch.CAPACITY];

  private final int[] greatest = new int[Batch.CAPACITY];

  public ReachedStateNode(
      NameSlot name,
      StateRange state,
      boolean counted,
      CutBounds bounds,
      Optional<Reachability> reachability) {
    super(false);
    this.reachability = reachability;
    this.name = name;
    this.state = state;
    this.counted = counted;
    this.bounds = bounds;
  }

  @Override
  public void evaluate(Batch batch) {
    state.load(batch);
    state.to = counted ? state.to : state.from;
    bounds.statesAtCut(batch, state.process, least, greatest);
    for (int row = 0; row < batch.size(); row++) {
      low[row] = state.to[row] <= least[row] ? 1 : 0;
      high[row] = state.from[row] <= greatest[row] ? 1 : 0;
    }
    for (int row = 0; reachability.isPresent() && row < batch.size(); row++) {
      low[row] |= low[row] < high[row] && isNeeded(batch, row) ? 1 : 0;
    }
  }

  private boolean isNeeded(Batch batch, int row) {
    for (int window : batch.windows()) {
      if (reachability
          .orElseThrow()
          .isBefore(
              state.process[row],
              state.to[row],
              batch.column(window)[row],
              batch.column(window + 1)[row])) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void propose(Batch batch, int[] rows, int count, Splits splits) {
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      int process = state.process[row];
      boolean partlySure = state.from[row] <= least[row];
      if (partlySure || state.to[row] > greatest[row]) {
        if (splits.level() == name.level()) {
          int boundary = partlySure ? least[row] : greatest[row];
          splits.propose(row, Split.before(name.slot(), process, boundary + 1, 1));
        }
      } else if (splits.level() == 0) {
        // Of several events of one process, that nearest the middle of its bounds weighs most.
        int middle = (state.from[row] + state.to[row] + 1) >>> 1;
        int weight = Math.min(middle - least[row], greatest[row] - middle + 1);
        splits.propose(row, Split.before(Split.OF_CUT, process, middle, weight));
      }
    }
  }
}
