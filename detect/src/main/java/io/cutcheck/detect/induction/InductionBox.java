package io.cutcheck.detect.induction;

import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.MovingCut;
import io.cutcheck.detect.order.Reachability;
import io.cutcheck.detect.range.Range;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/**
 * The cuts whose last event, in the sweep's order, is the present one. Each other process lies
 * between that event's causal past and the frontier. The past is found out only where it matters,
 * so the lower bounds may be too low. A case analysis narrows the box further, one process at a
 * time.
 */
final class InductionBox {
  private static final int FRONTIER = Integer.MAX_VALUE;
  private static final int LONGEST_SCAN = 32;

  private final CellGraph graph;
  private final EventOrder order;
  private final Events events;
  private final Reachability reachability;

  /** By process, then by other process: a state that it is known to have seen. Rows may be null. */
  private final int[][] seen;

  /** By process: a state that is known not to precede the event in {@link #unseenBy}. */
  private final int[] unseen;

  private final int[] unseenBy;
  private final int[] assumedLow;
  private final int[] assumedHigh;
  private final IntArrayList assumed = new IntArrayList();
  private int event;
  private int process;

  InductionBox(CellGraph graph, EventOrder order, Reachability reachability) {
    this.graph = graph;
    this.order = order;
    this.events = order.events();
    this.reachability = reachability;
    int processes = events.processCount();
    seen = new int[processes][];
    unseen = new int[processes];
    unseenBy = new int[processes];
    assumedLow = new int[processes];
    assumedHigh = new int[processes];
    Arrays.fill(unseenBy, -1);
    Arrays.fill(assumedHigh, FRONTIER);
  }

  /** Events must come in the sweep's order. */
  void moveTo(int next) {
    event = next;
    process = events.processOf(next);
    if (seen[process] == null) {
      seen[process] = new int[seen.length];
    }
    Edges needs = order.needs();
    for (int edge = needs.first(next); edge < needs.first(next + 1); edge++) {
      int sender = events.processOf(needs.target(edge));
      seen[process][sender] = Math.max(seen[process][sender], events.numberOf(needs.target(edge)));
    }
  }

  /** The values that the cell can have in the box, after the event. */
  Range rangeOf(int node) {
    StepFunction cell = graph.cell(node);
    int last = lastStep(node);
    if (cell.process() == process || cell.start(last) <= low(cell.process())) {
      return Range.of(cell.value(last));
    }
    int first = cell.stepAt(low(cell.process()));
    if (cell.neverFalls()) {
      return new Range(cell.value(first), cell.value(last));
    }
    if (last - first > LONGEST_SCAN) {
      return new Range(cell.range().least(), cell.range().greatest());
    }
    long least = cell.value(last);
    long greatest = least;
    for (int step = first; step < last; step++) {
      least = Math.min(least, cell.value(step));
      greatest = Math.max(greatest, cell.value(step));
    }
    return new Range(least, greatest);
  }

  /** Finds out which of the cell's steps precede the event, and says whether that is news. */
  boolean learnPastOf(int node) {
    StepFunction cell = graph.cell(node);
    int known = cell.stepAt(low(cell.process()));
    int first = known;
    // Most steps are long past, so this gallops back from the latest.
    for (int last = lastStep(node), stride = 1; first < last; ) {
      int probe = Math.max(first + 1, last + 1 - stride);
      if (precedesEvent(cell.process(), cell.start(probe))) {
        seen[process][cell.process()] = cell.start(probe);
        first = probe;
        stride = 1;
      } else {
        last = probe - 1;
        stride *= 2;
      }
    }
    return first > known;
  }

  /**
   * Halves the box at a step of a cell that varies in it, and says whether a test holds in both
   * halves.
   */
  boolean inBothHalves(int node, boolean higherFirst, BooleanSupplier test) {
    StepFunction cell = graph.cell(node);
    int other = cell.process();
    int middle = cell.start((cell.stepAt(low(other)) + lastStep(node) + 1) >>> 1);
    int low = assumedLow[other];
    int high = assumedHigh[other];
    assumed.add(other);
    boolean holds = true;
    for (int half = 0; half < 2 && holds; half++) {
      boolean higher = higherFirst == (half == 0);
      assumedLow[other] = higher ? middle : low;
      assumedHigh[other] = higher ? high : middle - 1;
      holds = test.getAsBoolean();
    }
    assumedLow[other] = low;
    assumedHigh[other] = high;
    assumed.popInt();
    return holds;
  }

  /** How many times the box has been halved. */
  int depth() {
    return assumed.size();
  }

  /** Whether a consistent cut is left: no event that is ruled out precedes one that is needed. */
  boolean hasConsistentCut() {
    for (int i = 0; i < assumed.size(); i++) {
      int other = assumed.getInt(i);
      if (assumedHigh[other] != FRONTIER && isNeeded(other, assumedHigh[other] + 1)) {
        return false;
      }
    }
    return true;
  }

  /** The least consistent cut of the box, which must have one. */
  int[] leastCut() {
    MovingCut cut = order.rising();
    cut.pass(event);
    assumed.forEach(other -> cut.moveTo(other, assumedLow[other]));
    cut.settle();
    return cut.cut();
  }

  private boolean isNeeded(int other, int state) {
    for (int i = 0; i < assumed.size(); i++) {
      int later = assumed.getInt(i);
      if (reachability.isBefore(other, state, later, assumedLow[later])) {
        return true;
      }
    }
    return precedesEvent(other, state);
  }

  private boolean precedesEvent(int other, int state) {
    if (unseenBy[other] == event && state >= unseen[other]) {
      return false;
    }
    if (reachability.isBefore(other, state, process, events.numberOf(event))) {
      return true;
    }
    unseenBy[other] = event;
    unseen[other] = state;
    return false;
  }

  private int low(int other) {
    return Math.max(seen[process][other], assumedLow[other]);
  }

  private int lastStep(int node) {
    int high = assumedHigh[graph.cell(node).process()];
    return high == FRONTIER
        ? graph.step(node)
        : Math.min(graph.step(node), graph.cell(node).stepAt(high));
  }
}
