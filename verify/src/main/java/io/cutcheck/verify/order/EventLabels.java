package io.cutcheck.verify.order;

import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.Ticks;
import java.util.Arrays;

/**
 * A number for each state between two cuts, which never falls along a process. States up to the
 * lower cut have 0, and those beyond the upper one {@link #NEVER}.
 */
public final class EventLabels {
  public static final int NEVER = Ticks.NONE;

  /**
   * Process by process. If they are for the whole run, the label of the state after an event is at
   * the event's number.
   */
  public final int[] labels;

  /** By process, the place that the label of its state 0 would have. */
  final int[] base;

  private final int[] lower;
  private final int[] upper;
  private LabelIndex index;

  EventLabels(int[] lower, int[] upper, int initial) {
    this.lower = lower;
    this.upper = upper;
    this.base = new int[lower.length];
    int size = 0;
    for (int process = 0; process < base.length; process++) {
      base[process] = size - lower[process] - 1;
      size += upper[process] - lower[process];
    }
    this.labels = new int[size];
    if (initial != 0) {
      Arrays.fill(labels, initial);
    }
  }

  public int at(int process, int state) {
    return state <= lower[process]
        ? 0
        : state > upper[process] ? NEVER : labels[base[process] + state];
  }

  /** For labels of the whole run. Threads that race only make it twice. */
  public LabelIndex index(Run run) {
    LabelIndex known = index;
    if (known == null) {
      index = known = new LabelIndex(run, labels);
    }
    return known;
  }

  /** The last state in the range whose label is less than this one; or else the range's first. */
  public int lastBelow(int label, int process, int from, int to) {
    int low = Math.max(from, lower[process]);
    int high = Math.min(to, upper[process]);
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (labels[base[process] + middle] < label) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return Math.min(low, to);
  }
}
