package io.cutcheck.detect.pair;

import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.StreamedVectorClocks;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Tells which intervals have ended from vector clocks for some of the processes, if those fit in a
 * given number of bytes.
 */
final class VectorClockPast implements CausalPast {
  private static final int BYTES_PER_CLOCK = 24;

  private final Intervals intervals;
  private final EventOrder order;
  private final int[] columnOfProcess;
  private final StreamedVectorClocks clocks;
  private int[] clock;

  VectorClockPast(Intervals intervals, int[] processes, long budgetBytes) {
    this.intervals = intervals;
    this.order = intervals.order;
    this.columnOfProcess = new int[order.events().processCount()];
    Arrays.fill(columnOfProcess, -1);
    for (int column = 0; column < processes.length; column++) {
      columnOfProcess[processes[column]] = column;
    }
    BitSet ends = new BitSet();
    for (int interval = 0; interval < intervals.size(); interval++) {
      if (intervals.end(interval) != Intervals.NO_EVENT) {
        ends.set(intervals.end(interval));
      }
    }
    long fitting = budgetBytes / (BYTES_PER_CLOCK + (long) Integer.BYTES * processes.length);
    int mostKept = processes.length == 1 ? Integer.MAX_VALUE : Math.clamp(fitting, 0, 1 << 30);
    this.clocks =
        new StreamedVectorClocks(order, columnOfProcess, processes.length, ends, mostKept);
  }

  @Override
  public boolean moveTo(int interval) {
    clock = clocks.at(intervals.startRank(interval));
    return clock != null;
  }

  @Override
  public boolean covers(int process) {
    return columnOfProcess[process] >= 0;
  }

  @Override
  public boolean hasEnded(int interval) {
    int end = intervals.end(interval);
    return end != Intervals.NO_EVENT
        && clock[columnOfProcess[order.events().processOf(end)]] >= order.events().numberOf(end);
  }
}
