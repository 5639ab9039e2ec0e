package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.query.Expr.Fold;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Intervals of one process's states, each with a value, which one sweep turns into a step function.
 * That takes n log n steps, where adding n step functions one at a time takes n squared.
 */
final class LocalIntervals {
  /** The end of an interval that lasts to the end of the run. */
  static final int FOREVER = Integer.MAX_VALUE;

  private final int process;
  private final IntArrayList ends = new IntArrayList(2);
  private final LongArrayList values = new LongArrayList(2);

  /** The starts and ends: the state in the high half, then the interval, then 1 for a start. */
  private final LongArrayList boundaries = new LongArrayList(4);

  LocalIntervals(int process) {
    this.process = process;
  }

  /** From state {@code start} up to, but not including, {@code end}. */
  void add(int start, int end, long value) {
    boundaries.add((long) start << Integer.SIZE | ends.size() << 1 | 1);
    if (end != FOREVER) {
      boundaries.add((long) end << Integer.SIZE | ends.size() << 1);
    }
    ends.add(end);
    values.add(value);
  }

  int size() {
    return ends.size();
  }

  /**
   * Intervals that do not overlap, and so are no more than the states, with the same fold. But for
   * a sum, they also cover the same states.
   */
  LocalIntervals merged(Fold fold) {
    StepFunction folded = fold(fold);
    StepFunction covered = fold == Fold.MIN || fold == Fold.MAX ? fold(Fold.ANY) : folded;
    LocalIntervals merged = new LocalIntervals(process);
    for (int state = 0, step = 0, cover = 0; state != FOREVER; ) {
      step = folded.stepAt(state, step);
      cover = covered.stepAt(state, cover);
      int end = Math.min(folded.end(step), covered.end(cover));
      if (covered.value(cover) != 0) {
        merged.add(state, end, folded.value(step));
      }
      state = end;
    }
    return merged;
  }

  /** At each state, the fold of the intervals that contain it, or 0 if none does. */
  StepFunction fold(Fold fold) {
    long[] sorted = boundaries.elements();
    int count = boundaries.size();
    Arrays.sort(sorted, 0, count);
    StepFunction.Builder result = new StepFunction.Builder().start(process, count);
    IntPriorityQueue best = fold == Fold.MIN || fold == Fold.MAX ? bestFirst(fold) : null;
    long total = 0;
    for (int at = 0; at < count; at++) {
      int state = (int) (sorted[at] >>> Integer.SIZE);
      int interval = (int) sorted[at] >>> 1;
      boolean starts = (sorted[at] & 1) != 0;
      total += (starts ? 1 : -1) * (fold == Fold.SUM ? values.getLong(interval) : 1);
      if (best != null && starts) {
        best.enqueue(interval);
      }
      if (at + 1 == count || sorted[at + 1] >>> Integer.SIZE != state) {
        result.set(
            state,
            best != null ? bestAt(state, best) : fold == Fold.SUM ? total : Long.signum(total));
      }
    }
    return result.build();
  }

  private IntPriorityQueue bestFirst(Fold fold) {
    int sign = fold == Fold.MIN ? 1 : -1;
    return new IntHeapPriorityQueue(
        (a, b) -> sign * Long.compare(values.getLong(a), values.getLong(b)));
  }

  private long bestAt(int state, IntPriorityQueue best) {
    while (!best.isEmpty() && ends.getInt(best.firstInt()) <= state) {
      best.dequeueInt();
    }
    return best.isEmpty() ? 0 : values.getLong(best.firstInt());
  }
}
