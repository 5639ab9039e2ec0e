package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.StepFunction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Intervals of one process's states, each with a value, which one sweep turns into the step
 * function of their sum or their extreme. That takes n log n steps, where adding n step functions
 * one at a time takes n squared.
 */
final class LocalIntervals {
  /** The end of an interval that lasts to the end of the run. */
  static final int FOREVER = Integer.MAX_VALUE;

  private final int process;
  private final IntArrayList starts = new IntArrayList(2);
  private final IntArrayList ends = new IntArrayList(2);
  private final LongArrayList values = new LongArrayList(2);

  LocalIntervals(int process) {
    this.process = process;
  }

  /** From state {@code start} up to, but not including, {@code end}. */
  void add(int start, int end, long value) {
    starts.add(start);
    ends.add(end);
    values.add(value);
  }

  int size() {
    return starts.size();
  }

  /** At each state, the sum of the values of the intervals that contain it. */
  StepFunction sum() {
    long[] boundaries = boundaries();
    StepFunction.Builder result = new StepFunction.Builder().start(process, boundaries.length);
    long total = 0;
    for (int at = 0; at < boundaries.length; at++) {
      long value = values.getLong(intervalOf(boundaries[at]));
      total += isStart(boundaries[at]) ? value : -value;
      if (isLastOfItsState(boundaries, at)) {
        result.set(stateOf(boundaries[at]), total);
      }
    }
    return result.build();
  }

  /** 1 at each state that some interval contains. */
  StepFunction covered() {
    long[] boundaries = boundaries();
    StepFunction.Builder result = new StepFunction.Builder().start(process, boundaries.length);
    int open = 0;
    for (int at = 0; at < boundaries.length; at++) {
      open += isStart(boundaries[at]) ? 1 : -1;
      if (isLastOfItsState(boundaries, at)) {
        result.set(stateOf(boundaries[at]), open > 0 ? 1 : 0);
      }
    }
    return result.build();
  }

  /** At each state, the greatest or least value of the intervals that contain it, or 0. */
  StepFunction extreme(boolean greatest) {
    long[] boundaries = boundaries();
    StepFunction.Builder result = new StepFunction.Builder().start(process, boundaries.length);
    IntPriorityQueue open =
        new IntHeapPriorityQueue(
            (a, b) ->
                Long.compare(values.getLong(greatest ? b : a), values.getLong(greatest ? a : b)));
    for (int at = 0; at < boundaries.length; at++) {
      if (isStart(boundaries[at])) {
        open.enqueue(intervalOf(boundaries[at]));
      }
      if (isLastOfItsState(boundaries, at)) {
        int state = stateOf(boundaries[at]);
        while (!open.isEmpty() && ends.getInt(open.firstInt()) <= state) {
          open.dequeueInt();
        }
        result.set(state, open.isEmpty() ? 0 : values.getLong(open.firstInt()));
      }
    }
    return result.build();
  }

  /** The starts and ends in order: the state in the high half, then the interval, then a flag. */
  private long[] boundaries() {
    LongArrayList boundaries = new LongArrayList(size());
    for (int interval = 0; interval < size(); interval++) {
      boundaries.add((long) starts.getInt(interval) << 32 | interval << 1 | 1);
      if (ends.getInt(interval) != FOREVER) {
        boundaries.add((long) ends.getInt(interval) << 32 | interval << 1);
      }
    }
    long[] sorted = boundaries.toLongArray();
    Arrays.sort(sorted);
    return sorted;
  }

  private static boolean isLastOfItsState(long[] boundaries, int at) {
    return at + 1 == boundaries.length || stateOf(boundaries[at + 1]) != stateOf(boundaries[at]);
  }

  private static int stateOf(long boundary) {
    return (int) (boundary >>> 32);
  }

  private static int intervalOf(long boundary) {
    return (int) boundary >>> 1;
  }

  private static boolean isStart(long boundary) {
    return (boundary & 1) != 0;
  }
}
