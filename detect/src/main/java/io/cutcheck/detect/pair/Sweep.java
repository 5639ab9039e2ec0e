package io.cutcheck.detect.pair;

import io.cutcheck.detect.order.Order;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Any relation between two processes (Stoller and Schneider 1995), with forward clocks alone. Meet
 * the intervals in the order of their starts. An earlier one can hold together with the present one
 * exactly if its end is not in the past of the present one's start, which one column tells.
 *
 * <p>The columns are taken in shards, which are made narrower until their clocks fit the budget.
 */
final class Sweep {
  private static final int TOO_WIDE = -3;
  private static final int BYTES_PER_CLOCK = 24;

  private final Matcher matcher;
  private final Intervals intervals;
  private final Order order;
  private final int[] byStart;
  private final BitSet ends = new BitSet();
  private final long budgetBytes;
  private int met;

  Sweep(Matcher matcher, long budgetBytes) {
    this.matcher = matcher;
    this.intervals = matcher.sides().intervals;
    this.order = intervals.order;
    this.byStart = intervals.byStart();
    this.budgetBytes = budgetBytes;
    IntStream.range(0, intervals.size())
        .map(intervals::end)
        .filter(end -> end != Intervals.NO_EVENT)
        .forEach(ends::set);
  }

  Pairs.Result run() {
    Sides sides = matcher.sides();
    int[] processes =
        IntStream.range(0, sides.count()).map(sides::process).distinct().sorted().toArray();
    int width = processes.length;
    for (int done = 0; done < processes.length; ) {
      width = Math.min(width, processes.length - done);
      int match = shard(Arrays.copyOfRange(processes, done, done + width));
      if (match >= 0) {
        return new Pairs.Found(intervals.leastCutIn(match, met));
      } else if (match == Matcher.GAVE_UP) {
        return Pairs.Absent.NOT_KNOWN;
      } else if (match == TOO_WIDE) {
        width = Math.max(1, width / 3);
      } else {
        done += width;
      }
    }
    return Pairs.Absent.BY_SWEEP;
  }

  private int shard(int[] processes) {
    int[] columnOfProcess = new int[order.events().processCount()];
    Arrays.fill(columnOfProcess, -1);
    for (int column = 0; column < processes.length; column++) {
      columnOfProcess[processes[column]] = column;
    }
    long fitting = budgetBytes / (BYTES_PER_CLOCK + (long) Integer.BYTES * processes.length);
    int mostKept = processes.length == 1 ? Integer.MAX_VALUE : Math.clamp(fitting, 0, 1 << 30);
    Clocks clocks = new Clocks(order, columnOfProcess, processes.length, ends, mostKept);
    matcher.restart(columnOfProcess);
    for (int interval : byStart) {
      met = interval;
      int[] clock = clocks.at(intervals.startRank(interval));
      int match = clock == null ? TOO_WIDE : matcher.meet(interval, clock);
      if (match != Matcher.NO_MATCH) {
        return match;
      }
    }
    return Matcher.NO_MATCH;
  }
}
