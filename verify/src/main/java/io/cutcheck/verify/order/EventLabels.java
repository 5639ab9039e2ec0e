package io.cutcheck.verify.order;

import io.cutcheck.verify.run.Ticks;
import java.util.Arrays;

/**
 * A number for each state between two cuts, which never falls along a process. States up to the
 * lower cut have 0, and those beyond the upper one {@link #NEVER}. Once the labels are written, it
 * is safe to share between threads.
 */
public final class EventLabels {
  public static final int NEVER = Ticks.NONE;

  /** About so many states share an entry of the index. */
  private static final int STATES_PER_ENTRY = 8;

  /**
   * Process by process. If they are for the whole run, the label of the state after an event is at
   * the event's number.
   */
  final int[] labels;

  /** By process, the place that the label of its state 0 would have. */
  final int[] base;

  private final int[] lower;
  private final int[] upper;
  private Index index;

  /**
   * By process, and then for each multiple of 2 to the power of {@code bits}, the last state whose
   * label is less than that. Each process has {@code width} entries.
   */
  private record Index(int[] states, int width, int bits) {}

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

  /** The last state in the range whose label is less than this one; or else the range's first. */
  public int lastBelow(int label, int process, int from, int to) {
    int low = Math.max(from, lower[process]);
    int high = Math.min(to, upper[process]);
    if (label == NEVER && at(process, to) < NEVER) {
      return to;
    }
    if (high - low > 2 * STATES_PER_ENTRY) {
      // Two threads may both build it; its fields are final, so either is whole when seen.
      Index known = index;
      if (known == null) {
        index = known = index();
      }
      int entry = process * known.width + Math.min(label >> known.bits, known.width - 2);
      low = Math.max(low, known.states[entry]);
      high = Math.min(high, known.states[entry + 1]);
    }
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

  private Index index() {
    int greatest = 0;
    for (int process = 0; process < base.length; process++) {
      int state = upper[process];
      while (at(process, state) == NEVER) {
        state--;
      }
      greatest = Math.max(greatest, at(process, state));
    }
    int entries = 1 + labels.length / STATES_PER_ENTRY / base.length;
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(greatest / entries);
    int width = (greatest >> bits) + 2;
    int[] states = new int[base.length * width];
    for (int process = 0; process < base.length; process++) {
      fill(states, process, width, bits);
    }
    return new Index(states, width, bits);
  }

  private void fill(int[] states, int process, int width, int bits) {
    int start = process * width;
    states[start] = lower[process];
    for (int state = lower[process] + 1; state <= upper[process]; state++) {
      states[start + Math.min(labels[base[process] + state] >> bits, width - 2) + 1] = state;
    }
    for (int entry = start + 1; entry < start + width; entry++) {
      states[entry] = Math.max(states[entry], states[entry - 1]);
    }
  }
}
