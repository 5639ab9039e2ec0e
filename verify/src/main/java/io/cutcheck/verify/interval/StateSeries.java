package io.cutcheck.verify.interval;

import java.util.Arrays;

/**
 * A value through the states of one process, as the stretches in which it stays the same. It starts
 * at 0, and neighbouring stretches have different values.
 */
public final class StateSeries {
  private int[] starts;
  private long[] values;
  private int size = 1;
  private boolean rising = true;
  private MinMaxTree extremes;

  /** Where the last search ended. The next one is most often near. */
  private int finger;

  StateSeries() {
    this(4);
  }

  StateSeries(int capacity) {
    starts = new int[capacity];
    values = new long[capacity];
  }

  /** Gives the value from this state on. States must ascend. */
  void set(int state, long value) {
    if (state == 0) {
      values[0] = value;
    } else if (value != values[size - 1]) {
      if (size == starts.length) {
        starts = Arrays.copyOf(starts, 2 * size);
        values = Arrays.copyOf(values, 2 * size);
      }
      rising &= value > values[size - 1];
      starts[size] = state;
      values[size++] = value;
    }
  }

  public int size() {
    return size;
  }

  public int start(int stretch) {
    return starts[stretch];
  }

  /** The stretch's last state; for the last stretch, a number beyond all states. */
  public int end(int stretch) {
    return stretch + 1 < size ? starts[stretch + 1] - 1 : Integer.MAX_VALUE;
  }

  public long value(int stretch) {
    return values[stretch];
  }

  public int stretchAt(int state) {
    finger = search(state, finger);
    return finger;
  }

  /** The stretch that has the state, by galloping from a guess. */
  int search(int state, int guess) {
    int low = guess;
    int high = guess + 1;
    for (int step = 1; starts[low] > state; step *= 2) {
      high = low;
      low = Math.max(0, low - step);
    }
    for (int step = 1; high < size && starts[high] <= state; step *= 2) {
      low = high;
      high = Math.min(size, high + step);
    }
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      if (starts[middle] <= state) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Sets the node's interval to the values of these stretches, both included. */
  void bound(int first, int last, IntervalNode node) {
    if (rising) {
      node.min = values[first];
      node.max = values[last];
    } else {
      if (extremes == null) {
        extremes = new MinMaxTree(values, values, size);
      }
      extremes.bound(first, last + 1, node);
    }
  }

  StateSeries tested(ValueTest test) {
    var outcomes = new StateSeries();
    for (int stretch = 0; stretch < size; stretch++) {
      outcomes.set(starts[stretch], test.outcome(values[stretch]));
    }
    return outcomes;
  }
}
