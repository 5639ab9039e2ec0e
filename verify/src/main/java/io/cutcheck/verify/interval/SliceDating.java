package io.cutcheck.verify.interval;

import io.cutcheck.verify.clock.ChainLabels;
import io.cutcheck.verify.clock.OrderedBox;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/**
 * Tells whether the cut has all or none of a slice's rows, from the labels of the events with which
 * they enter and leave it: first against the slice's hub, and then against the run's chains.
 */
final class SliceDating {
  private final CaseContext context;
  private final QuantifiedName name;
  private final InCutNode rows;
  private final List<RowLabels> byChain = new ArrayList<>();
  private final RowLabels byHub;
  private int hub;

  private record RowLabels(
      IntervalNode enteringPast,
      IntervalNode enteringFuture,
      IntervalNode leavingPast,
      IntervalNode leavingFuture) {}

  SliceDating(CaseContext context, QuantifiedName name, InCutNode rows) {
    this.context = context;
    this.name = name;
    this.rows = rows;
    this.byHub =
        labels(
            event -> context.precedence.pastOn(hub, event),
            event -> context.precedence.futureOn(hub, event));
  }

  /** Sets the node to whether the rows are in the cut. */
  void date(IntervalNode node) {
    OrderedBox box = context.box;
    node.set(0, 1, SplitHint.NONE);
    if (box.pinnedCount() == 0) {
      return;
    }
    hub = name.slice.hub();
    box.tightenNow(hub);
    compare(byHub, box.lower(hub), box.upper(hub) + 1, node);
    if (node.min == node.max || name.slice.isWithinGroup() && box.isLocalTo(hub)) {
      return;
    }
    ChainLabels[] chains = box.updateWindows();
    for (int chain = 0; chain < box.lastingChains() && node.min != node.max; chain++) {
      if (byChain.size() == chain) {
        ChainLabels labels = chains[chain];
        byChain.add(labels(event -> labels.past()[event], event -> labels.future()[event]));
      }
      compare(byChain.get(chain), box.floor(chain), box.ceiling(chain), node);
    }
  }

  private static void compare(RowLabels labels, int floor, int ceiling, IntervalNode node) {
    if (evaluated(labels.enteringPast).min >= ceiling
        || evaluated(labels.leavingFuture).max <= floor) {
      node.setExactly(0);
    } else if (evaluated(labels.enteringFuture).max <= floor
        && evaluated(labels.leavingPast).min >= ceiling) {
      node.setExactly(1);
    }
  }

  private static IntervalNode evaluated(IntervalNode node) {
    node.evaluate();
    return node;
  }

  private RowLabels labels(IntUnaryOperator past, IntUnaryOperator future) {
    return new RowLabels(
        label(past, true), label(future, true), label(past, false), label(future, false));
  }

  private IntervalNode label(IntUnaryOperator labelOf, boolean enters) {
    boolean fixed = name.kind == QuantifiedName.NameKind.FIXED_STATE;
    int none = enters ? 0 : ChainLabels.NEVER;
    return new IntervalNode(List.of(), Set.of(name), false) {
      @Override
      protected void compute() {
        int event = enters ? rows.entering(name.from) : rows.leaving();
        setExactly(event < 0 ? none : labelOf.applyAsInt(event));
        // Each state of a row of events enters with its own event.
        if (enters && fixed && name.to > name.from) {
          int last = labelOf.applyAsInt(rows.entering(name.to));
          set(Math.min(min, last), Math.max(min, last), SplitHint.NONE);
        }
      }
    };
  }
}
