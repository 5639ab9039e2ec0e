package io.cutcheck.detect.order;

import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Builds the order of some processes on their own: their events, numbered afresh, and the edges
 * among them. Other processes keep their numbers and have no events, so a cut or a step function
 * means the same in both orders. The cost is in proportion to the events that are kept.
 */
final class ProcessProjection {
  final Events events;
  final Edges needs;
  final int[] sweep;

  /** The parent order must have no groups, and number its events as the run does. */
  ProcessProjection(EventOrder parent, int[] processes) {
    Events all = parent.events();
    events = all.keeping(processes);
    needs = keptEdges(parent, processes);
    int[] ranks = parent.ranks();
    int[] least = parent.least();
    int[] greatest = parent.greatest();
    long[] byRank = new long[Arrays.stream(processes).map(p -> greatest[p] - least[p]).sum()];
    int open = 0;
    for (int process : processes) {
      for (int done = least[process]; done < greatest[process]; done++) {
        long rank = ranks[all.first(process) + done];
        byRank[open++] = rank << Integer.SIZE | events.first(process) + done;
      }
    }
    sweep = RadixSort.lowHalvesByHigh(byRank, parent.openCount());
  }

  private Edges keptEdges(EventOrder parent, int[] processes) {
    Events all = parent.events();
    Edges edges = parent.needs();
    int[] first = new int[events.count() + 1];
    IntArrayList targets = new IntArrayList();
    int next = 0;
    for (int process : processes) {
      for (int event = all.first(process); event < all.first(process + 1); event++) {
        for (int edge = edges.first(event); edge < edges.first(event + 1); edge++) {
          int target = edges.target(edge);
          int other = all.processOf(target);
          if (events.countOf(other) > 0) {
            targets.add(events.first(other) + target - all.first(other));
          }
        }
        first[++next] = targets.size();
      }
    }
    return new Edges(first, targets.toIntArray());
  }
}
