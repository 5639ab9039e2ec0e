package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.order.PastCursor;
import io.cutcheck.verify.sums.MessageEliminator;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.RelevantEvents;
import io.cutcheck.verify.term.Restriction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Looks for a way to the full cut through false cuts (Cooper and Marzullo 1991). Only the order of
 * the events that can change the term matters. So a step is one of those, and a point of the search
 * says how many of them each process has done.
 */
final class AvoidanceSearch {

  private final HappenedBefore order;
  private final Meter meter;
  private final int[] processes;

  /** By process, 0 and then the states that its relevant events lead to. */
  private final int[][] states;

  /** By process and relevant event, how many of each process's relevant events it needs. */
  private final List<List<int[]>> clocks = new ArrayList<>();

  private final PastCursor[] cursors;
  private long stored;

  private AvoidanceSearch(RelevantEvents relevant, HappenedBefore order, Meter meter) {
    this.order = order;
    this.meter = meter;
    processes = relevant.processes();
    states = new int[processes.length][];
    cursors = new PastCursor[processes.length];
    BitSet events = relevant.asSet();
    for (int i = 0; i < processes.length; i++) {
      BitSet own = events.get(order.first(processes[i]), order.first(processes[i] + 1));
      states[i] = IntStream.concat(IntStream.of(0), own.stream().map(event -> event + 1)).toArray();
      clocks.add(new ArrayList<>());
    }
  }

  static boolean canAvoid(GroundTerm term, CutInterval whole, Meter meter) {
    GroundTerm ofLocals = new MessageEliminator(whole.run(), meter).rewrite(term);
    return new AvoidanceSearch(new RelevantEvents(ofLocals, whole, meter), whole.order(), meter)
        .search(ofLocals);
  }

  private boolean search(GroundTerm term) {
    Set<IntArrayList> seen = new HashSet<>();
    Deque<int[]> open = new ArrayDeque<>();
    open.push(new int[processes.length]);
    while (!open.isEmpty()) {
      int[] point = open.pop();
      int[] cut = cutAt(point);
      if (Restriction.of(term, order.run(), cut, cut, meter).min() != 0) {
        continue;
      }
      boolean isEnd = true;
      for (int i = 0; i < point.length; i++) {
        if (point[i] + 1 < states[i].length) {
          isEnd = false;
          if (isEnabled(i, point)) {
            int[] next = point.clone();
            next[i]++;
            meter.charge(20 + point.length);
            if (seen.add(IntArrayList.wrap(next))) {
              store();
              open.push(next);
            }
          }
        }
      }
      if (isEnd) {
        return true;
      }
    }
    return false;
  }

  /** It has just the relevant events of the point, which is all that the term can see of a cut. */
  private int[] cutAt(int[] point) {
    int[] cut = new int[order.processes()];
    for (int i = 0; i < point.length; i++) {
      cut[processes[i]] = states[i][point[i]];
    }
    return cut;
  }

  private boolean isEnabled(int index, int[] point) {
    if (point[index] == clocks.get(index).size()) {
      clocks.get(index).add(clock(index, states[index][point[index] + 1]));
    }
    int[] needed = clocks.get(index).get(point[index]);
    int other = 0;
    while (other < point.length && (other == index || needed[other] <= point[other])) {
      other++;
    }
    meter.charge(2 + other / 2);
    return other == point.length;
  }

  private int[] clock(int index, int state) {
    if (cursors[index] == null) {
      cursors[index] = new PastCursor(order, processes[index], meter);
    }
    cursors[index].advanceTo(state);
    store();
    meter.charge(4L * processes.length);
    int[] needed = new int[processes.length];
    for (int other = 0; other < needed.length; other++) {
      int found = Arrays.binarySearch(states[other], cursors[index].count(processes[other]));
      needed[other] = found >= 0 ? found : -found - 2;
    }
    return needed;
  }

  private void store() {
    stored += processes.length + 24;
    if (stored > CheckerLimits.MAX_STORED) {
      throw new CheckerLimitReached("there are too many schedules for the checker to try");
    }
  }
}
