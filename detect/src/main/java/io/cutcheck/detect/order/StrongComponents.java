package io.cutcheck.detect.order;

import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Sorts the open events of a graph with cycles topologically, each strongly connected component
 * kept together. This is the path-based algorithm (Gabow 2000) without recursion; it is linear.
 */
final class StrongComponents {
  private static final int UNSEEN = 0;
  private static final int PLACED = -1;

  /** Sorting one in so many events costs less than a pass over all. */
  private static final int SMALL_BOX = 4;

  final int[] sweep;
  final BitSet joinsNext = new BitSet();

  private final Events events;
  private final Edges needs;
  private final int[] marks; // UNSEEN, PLACED, or the event's height in `unplaced`, from 1
  private final IntArrayList unplaced = new IntArrayList();
  private final IntArrayList groupHeights = new IntArrayList();
  private final IntArrayList path = new IntArrayList();
  private final IntArrayList nextEdges = new IntArrayList();
  private int placed;

  /** Starts from the events in the parent's order, so that the new order stays close to it. */
  StrongComponents(EventOrder parent, Edges needs, int[] least, int[] greatest) {
    this.events = parent.events();
    this.needs = needs;
    int open = Arrays.stream(greatest).sum() - Arrays.stream(least).sum();
    boolean keepsOrder = needs == parent.needs() && !parent.hasGroups();
    if (keepsOrder && open < parent.openCount() / SMALL_BOX) {
      this.marks = new int[0];
      this.sweep = byRank(parent, least, greatest, open);
      return;
    }
    this.marks = new int[events.count()];
    Arrays.fill(marks, PLACED);
    for (int process = 0; process < least.length; process++) {
      int first = events.first(process);
      Arrays.fill(marks, first + least[process], first + greatest[process], UNSEEN);
    }
    this.sweep = new int[open];
    for (int rank = 0; rank < parent.openCount(); rank++) {
      int event = parent.eventAt(rank);
      if (marks[event] == UNSEEN && (keepsOrder || needsOnlyPlaced(event))) {
        sweep[placed++] = event;
        marks[event] = PLACED;
      }
      visit(event);
      while (!path.isEmpty()) {
        step();
      }
    }
  }

  private int[] byRank(EventOrder parent, int[] least, int[] greatest, int open) {
    int[] ranks = parent.ranks();
    long[] ranked = new long[open];
    for (int process = 0, count = 0; process < least.length; process++) {
      for (int event = events.first(process) + least[process];
          event < events.first(process) + greatest[process];
          event++) {
        ranked[count++] = (long) ranks[event] << Integer.SIZE | event;
      }
    }
    return RadixSort.lowHalvesByHigh(ranked, parent.openCount());
  }

  /** So it is for most events, which then need no search. */
  private boolean needsOnlyPlaced(int event) {
    boolean ready = event == 0 || marks[event - 1] == PLACED;
    for (int edge = needs.first(event); ready && edge < needs.first(event + 1); edge++) {
      ready = marks[needs.target(edge)] == PLACED;
    }
    return ready;
  }

  private void visit(int event) {
    if (marks[event] == UNSEEN) {
      unplaced.add(event);
      marks[event] = unplaced.size();
      groupHeights.add(unplaced.size());
      path.add(event);
      nextEdges.add(needs.first(event) - 1); // the slot before its edges stands for its predecessor
    } else if (marks[event] != PLACED) {
      while (groupHeights.topInt() > marks[event]) {
        groupHeights.popInt();
      }
    }
  }

  private void step() {
    int event = path.topInt();
    int edge = nextEdges.topInt();
    nextEdges.set(nextEdges.size() - 1, edge + 1);
    if (edge < needs.first(event)) {
      if (events.numberOf(event) > 1) {
        visit(event - 1);
      }
    } else if (edge < needs.first(event + 1)) {
      visit(needs.target(edge));
    } else {
      path.popInt();
      nextEdges.popInt();
      if (groupHeights.topInt() == marks[event]) {
        place(groupHeights.popInt() - 1);
      }
    }
  }

  private void place(int keep) {
    int start = placed;
    while (unplaced.size() > keep) {
      sweep[placed] = unplaced.popInt();
      marks[sweep[placed++]] = PLACED;
    }
    if (placed - start > 1) {
      Arrays.sort(sweep, start, placed);
      joinsNext.set(start, placed - 1);
    }
  }
}
