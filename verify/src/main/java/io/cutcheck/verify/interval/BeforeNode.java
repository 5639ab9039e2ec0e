package io.cutcheck.verify.interval;

import io.cutcheck.verify.clock.ChainLabels;
import io.cutcheck.verify.clock.EventPrecedence;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * {@code before(a, b)}. It can only turn false as a gets later, and only true as b does, so two
 * corners settle it for two ranges. For a slice of rows, the extremes of their clocks must do.
 */
public final class BeforeNode extends IntervalNode {
  private final StateLocator earlier;
  private final StateLocator later;

  /** The Lamport times of both states, then for each chain one's future and the other's past. */
  private List<IntervalNode> labels;

  public BeforeNode(StateLocator earlier, StateLocator later) {
    super(List.of(), new LinkedHashSet<>(List.of(earlier.name, later.name)), false);
    this.earlier = earlier;
    this.later = later;
  }

  @Override
  protected void compute() {
    if (earlier.name.slice != null || later.name.slice != null) {
      compareLabels();
      return;
    }
    EventPrecedence order = earlier.context.precedence;
    earlier.locate();
    later.locate();
    long split = Math.max(earlier.hintInMiddle(), later.hintInMiddle());
    boolean possibly = order.isBefore(earlier.process, earlier.from, later.process, later.to);
    boolean surely =
        possibly
            && (split == SplitHint.NONE
                || order.isBefore(earlier.process, earlier.to, later.process, later.from));
    setTruth(surely, possibly, split);
  }

  private void compareLabels() {
    EventPrecedence order = earlier.context.precedence;
    if (labels == null) {
      labels = new ArrayList<>();
      labels.add(LeafNodes.risingLabel(earlier, order.lamportTimes()));
      labels.add(LeafNodes.risingLabel(later, order.lamportTimes()));
      for (ChainLabels chain : order.sharedChains()) {
        labels.add(LeafNodes.risingLabel(earlier, chain.future()));
        labels.add(LeafNodes.risingLabel(later, chain.past()));
      }
    }
    labels.forEach(IntervalNode::evaluate);
    // State 0 has the label -1, and only the time is needed to place it.
    boolean possibly =
        labels.get(0).min < labels.get(1).max
            || order.hasSkew() && labels.get(2).min <= labels.get(3).max;
    // An event of a chain is labelled as in its own past, so the times must differ too.
    int last = labels.size() - 1;
    boolean surely =
        labels.get(last - 1).max <= labels.get(last).min && labels.get(0).max < labels.get(1).min
            || order.hasSkew() && labels.get(1).min > 0 && labels.get(2).max <= labels.get(3).min;
    long split = SplitHint.NONE;
    for (StateLocator state : List.of(earlier, later)) {
      split = Math.max(split, state.name.slice == null ? state.hintInMiddle() : split);
    }
    setTruth(surely, possibly, split);
  }
}
