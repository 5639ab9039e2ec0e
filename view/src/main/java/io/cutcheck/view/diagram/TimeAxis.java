package io.cutcheck.view.diagram;

import io.cutcheck.trace.Events;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The diagram's time axis: a column for each time at which an open lane shows an event, so that
 * folded processes and hidden events leave no gaps. Column 0 is the first after the cut. The
 * columns depend on the lanes and not on the window, so nothing moves while the reader pans.
 */
final class TimeAxis {
  private final Events events;
  private final int[] times;
  private final int[] used;
  private final int origin;

  TimeAxis(Events events, int[] times, List<Integer> lanes, EventSelection shown) {
    this.events = events;
    this.times = times;
    int shift = times.length;
    BitSet seen = new BitSet();
    for (int process : lanes) {
      shown
          .between(events, process, 0, events.countOf(process))
          .forEach(event -> seen.set(times[event] + shift));
    }
    this.used = seen.stream().map(time -> time - shift).toArray();
    this.origin = seen.get(0, shift).cardinality();
  }

  int first() {
    return -origin;
  }

  /** One past the last column. */
  int end() {
    return used.length - origin;
  }

  /** An event of a folded process may lie between two columns, but stays on its side of the cut. */
  double of(int event) {
    int found = Arrays.binarySearch(used, times[event]);
    if (found >= 0) {
      return found - origin;
    }
    return -found - 1 - origin - (times[event] < 0 ? 0.75 : 0.25);
  }

  /** How many events an open lane has left of the column. */
  int stateBefore(int process, int column) {
    if (column >= end() || used.length == 0) {
      return events.countOf(process);
    }
    return stateBeforeTime(process, used[Math.max(0, column + origin)]);
  }

  /** How many events an open lane has up to and including the column, which must exist. */
  int stateAfter(int process, int column) {
    return stateBeforeTime(process, used[column + origin] + 1);
  }

  private int stateBeforeTime(int process, int time) {
    int first = events.first(process);
    int found = Arrays.binarySearch(times, first, events.first(process + 1), time);
    return (found >= 0 ? found : -found - 1) - first;
  }
}
