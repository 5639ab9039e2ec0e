package io.cutcheck.verify.interval;

import io.cutcheck.verify.clock.ChainLabels;
import io.cutcheck.verify.clock.EventPrecedence;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * {@code before(a, b)}. It can only turn false as a gets later, and only true as b does, so two
 * corners settle it for two ranges. For a slice of rows, the extremes of their clocks must do.
 */
public final class BeforeNode extends IntervalNode {
  private final StateLocator earlier;
  private final StateLocator later;
  private final EventPrecedence order;

  /** A label for each of the two states. That of state 0 is -1. */
  private record LabelPair(IntervalNode early, IntervalNode late) {
    LabelPair evaluated() {
      early.evaluate();
      late.evaluate();
      return this;
    }

    boolean orders() {
      return evaluated().early.max <= late.min;
    }
  }

  private LabelPair times;
  private LabelPair byHub;
  private LabelPair byChain;
  private LabelPair bySkew;
  private int hub;

  public BeforeNode(StateLocator earlier, StateLocator later) {
    super(List.of(), new LinkedHashSet<>(List.of(earlier.name, later.name)), false);
    this.earlier = earlier;
    this.later = later;
    this.order = earlier.context.precedence;
  }

  @Override
  protected void compute() {
    if (earlier.name.slice != null || later.name.slice != null) {
      compareLabels();
      return;
    }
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
    if (times == null) {
      int[] lamport = order.lamportTimes();
      times = pair(event -> lamport[event], event -> lamport[event]);
      byHub = pair(event -> order.futureOn(hub, event), event -> order.pastOn(hub, event));
      bySkew = order.hasSkew() ? pair(order.sharedChains().getFirst()) : null;
    }
    times.evaluated();
    boolean possibly =
        times.early.min < times.late.max
            || bySkew != null && bySkew.evaluated().early.min <= bySkew.late.max;
    // Labels put an event of their own chain before itself, so the times must differ too.
    boolean surely =
        possibly
            && (times.early.max < times.late.min && isOrderedByMessages()
                || bySkew != null && times.late.min > 0 && bySkew.orders());
    StateLocator ranged = earlier.name.slice == null ? earlier : later;
    setTruth(surely, possibly, ranged.hintInMiddle());
  }

  private boolean isOrderedByMessages() {
    RowSlice slice = (earlier.name.slice != null ? earlier : later).name.slice;
    hub = slice.hub();
    if (byHub.orders()) {
      return true;
    }
    if (slice.isWithinGroup()
        && order.areGrouped(hub, (earlier.name.slice == null ? earlier : later).process)) {
      return false;
    }
    if (byChain == null) {
      byChain = pair(order.sharedChains().getLast());
    }
    return byChain.orders();
  }

  private LabelPair pair(ChainLabels chain) {
    return pair(event -> chain.future()[event], event -> chain.past()[event]);
  }

  private LabelPair pair(IntUnaryOperator early, IntUnaryOperator late) {
    return new LabelPair(LeafNodes.risingLabel(earlier, early), LeafNodes.risingLabel(later, late));
  }
}
