package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * An interval of cuts, divided by a chain of events of which each needs the one before. Window
 * {@code i} has the cuts with the first {@code i} events and without the next. Both ends of a
 * window only move forward, so all windows are described by two numbers for each event: from which
 * window on a cut may have it, and from which it must. Each takes one pass, however long the chain
 * is.
 */
public final class ChainWindows implements Windows {
  private final CutInterval cuts;
  private final HappenedBefore order;
  private final int[] chain;
  private final int[] members;
  private final EventLabels mayFrom;
  private final EventLabels mustFrom;
  private final boolean labelsAllEvents;

  /** The labels are for a chain with 2 to this power as many events. */
  private final int thinning;

  private final BitSet empty = new BitSet();

  private ChainWindows(
      CutInterval cuts, int[] chain, int[] members, ChainLabels labels, int thinning) {
    this.cuts = cuts;
    this.order = cuts.order();
    this.chain = chain;
    this.members = members;
    this.mayFrom = labels.past();
    this.mustFrom = labels.future();
    this.labelsAllEvents = members.length == order.processes() && cuts.isWhole();
    this.thinning = thinning;
  }

  /** Windows that say nothing yet: each may have every event, and none must. */
  private static ChainWindows unlabelled(
      CutInterval cuts, int[] chain, int[] members, Meter meter) {
    int[] mayUpTo = cuts.upper().clone();
    int[] mustUpTo = cuts.lower().clone();
    for (int process : members) {
      mayUpTo[process] = cuts.lower()[process];
      mustUpTo[process] = cuts.upper()[process];
    }
    var may = new EventLabels(mayUpTo, cuts.upper(), 0);
    var must = new EventLabels(cuts.lower(), mustUpTo, chain.length + 1);
    meter.charge(may.labels.length + 2L * chain.length);
    return new ChainWindows(cuts, chain, members, new ChainLabels(may, must), 0);
  }

  /**
   * The windows of a longest chain, with so many taken as one that at most {@code most} are left.
   */
  static ChainWindows ofLongestChain(CutInterval whole, int most, Meter meter) {
    RunClocks.LongestChain longest = whole.order().clocks.longestChain(meter);
    int thinning = Integer.SIZE - Integer.numberOfLeadingZeros(longest.events().length / most);
    int[] all = longest.events();
    int[] chain = new int[all.length >> thinning];
    Arrays.setAll(chain, i -> all[(i + 1 << thinning) - 1]);
    return new ChainWindows(whole, chain, whole.allProcesses(), longest.labels(), thinning);
  }

  /** Nothing, if the events are no chain. Windows that lie beyond the interval are left off. */
  public static Optional<ChainWindows> of(CutInterval cuts, int[] events, Meter meter) {
    HappenedBefore order = cuts.order();
    int[] chain =
        IntStream.of(events)
            .takeWhile(event -> order.isEvent(event) && order.isIn(event, cuts.upper()))
            .toArray();
    // On the whole run, two passes along a topological order are quicker.
    if (chain.length > 0 && cuts.isWhole()) {
      meter.charge(6L * order.run().events());
      return ChainLabels.of(order, chain, meter)
          .map(labels -> new ChainWindows(cuts, chain, cuts.allProcesses(), labels, 0));
    }
    ChainWindows windows = unlabelled(cuts, chain, cuts.allProcesses(), meter);
    return windows.labelByClosure(meter) ? Optional.of(windows) : Optional.empty();
  }

  /**
   * The windows of ascending events of one process, under the order among some processes alone. The
   * others keep the whole range that they have in the interval.
   */
  public static ChainWindows projected(
      CutInterval cuts, int[] events, int[] processes, Meter meter) {
    int[] members = Arrays.copyOf(processes, processes.length + 1);
    members[processes.length] = cuts.order().tickProcess();
    ChainWindows windows = unlabelled(cuts, events, members, meter);
    windows.sweep(true, CutConstraint.NONE, meter);
    windows.sweep(false, CutConstraint.NONE, meter);
    return windows;
  }

  /** The same windows, narrowed to the cuts that meet the constraint. */
  public ChainWindows narrowed(CutConstraint constraint, Meter meter) {
    ChainWindows narrowed = unlabelled(cuts, chain, members, meter);
    narrowed.sweep(true, constraint, meter);
    narrowed.sweep(false, constraint, meter);
    int[] may = narrowed.mayFrom.labels;
    int[] must = narrowed.mustFrom.labels;
    // A window is empty if its cuts must have an event that they may not have.
    int[] emptyUntil = new int[narrowed.size() + 1];
    for (int place = 0; place < may.length; place++) {
      emptyUntil[must[place]] = Math.max(emptyUntil[must[place]], may[place]);
    }
    for (int window = 0, until = 0; window < narrowed.size(); window++) {
      until = Math.max(until, emptyUntil[window]);
      if (window < until) {
        narrowed.empty.set(window);
      }
    }
    return narrowed;
  }

  /** Each event is taken out again before the next one goes in, which must bring it back. */
  private boolean labelByClosure(Meter meter) {
    var cut = new CausalClosure(cuts, true, members, null, meter);
    for (int i = 0; i < chain.length; i++) {
      if (i > 0 && !order.isIn(chain[i - 1], cuts.lower())) {
        cut.retract(chain[i - 1]);
      }
      cut.labelPassedEvents(mustFrom, i + 1);
      cut.pass(chain[i]);
      if (!cut.close() || i > 0 && (chain[i] == chain[i - 1] || !cut.has(chain[i - 1]))) {
        return false;
      }
    }
    sweep(false, CutConstraint.NONE, meter);
    return true;
  }

  private void sweep(boolean up, CutConstraint constraint, Meter meter) {
    var cut = new CausalClosure(cuts, up, members, constraint.neverInFlight(), meter);
    for (int step = 0; step < size(); step++) {
      int window = up ? step : chain.length - step;
      cut.labelPassedEvents(up ? mustFrom : mayFrom, up ? window : window + 1);
      if (step > 0) {
        cut.pass(chain[up ? window - 1 : window]);
      }
      if (!constraint.settle(cut)) {
        empty.set(up ? window : 0, up ? size() : window + 1);
        return;
      }
    }
  }

  @Override
  public int size() {
    return chain.length + 1;
  }

  @Override
  public BitSet occupied() {
    BitSet occupied = Windows.super.occupied();
    occupied.andNot(empty);
    return occupied;
  }

  @Override
  public int mayReach(int process, int state) {
    return firstThatMay(mayFrom.at(process, state));
  }

  @Override
  public int mustReach(int process, int state) {
    return firstThatMust(mustFrom.at(process, state));
  }

  @Override
  public void firstWith(Run run, int[] events, int count, boolean may) {
    if (!labelsAllEvents) {
      Windows.super.firstWith(run, events, count, may);
      return;
    }
    // In a short loop of their own, the cache misses overlap.
    int[] labels = (may ? mayFrom : mustFrom).labels;
    for (int i = 0; i < count; i++) {
      events[i] = labels[events[i]];
    }
    for (int i = 0; i < count; i++) {
      events[i] = may ? firstThatMay(events[i]) : firstThatMust(events[i]);
    }
  }

  private int firstThatMay(int label) {
    return label == EventLabels.NEVER ? size() : Math.min(size(), label >> thinning);
  }

  private int firstThatMust(int label) {
    return Math.min(chain.length, label - 1 >> thinning) + 1;
  }

  /**
   * The cuts of two occupied windows and of those between them. Not for projected windows, nor for
   * those of a longest chain.
   */
  public CutInterval span(int firstWindow, int lastWindow) {
    int[] least = new int[order.processes()];
    int[] greatest = new int[least.length];
    for (int process = 0; process < least.length; process++) {
      int from = cuts.lower()[process];
      int to = cuts.upper()[process];
      least[process] = mustFrom.lastBelow(firstWindow + 1, process, from, to);
      greatest[process] = mayFrom.lastBelow(lastWindow + 1, process, from, to);
    }
    return new CutInterval(order, least, greatest);
  }
}
