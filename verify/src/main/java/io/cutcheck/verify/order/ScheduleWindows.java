package io.cutcheck.verify.order;

import io.cutcheck.query.Schedule;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The cuts of a faultless schedule, divided at each of some events. Within a window, a term that
 * only those events can change has one value, so its bounds there are exact.
 */
public final class ScheduleWindows implements Windows {
  private final Run run;
  private final BitSet dividing;

  /** By event, how many of the dividing ones the schedule runs before it. */
  private final int[] before;

  private final int size;

  public ScheduleWindows(Run run, Schedule schedule, BitSet dividing) {
    this.run = run;
    this.dividing = dividing;
    this.before = new int[run.events()];
    long[] bits = Arrays.copyOf(dividing.toLongArray(), before.length / Long.SIZE + 1);
    int[] next = IntStream.range(0, run.processes()).map(run::first).toArray();
    int count = 0;
    for (int turn = 0; turn < schedule.turns(); turn++) {
      int event = next[schedule.process(turn)];
      next[schedule.process(turn)] += schedule.length(turn);
      for (int end = event + schedule.length(turn); event != end; event++) {
        before[event] = count;
        count += (int) (bits[event >> 6] >> event) & 1;
      }
    }
    this.size = count + 1;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public int mayReach(int process, int state) {
    if (state > run.length(process)) {
      return size;
    }
    int event = run.first(process) + state - 1;
    return before[event] + (dividing.get(event) ? 1 : 0);
  }

  @Override
  public int mustReach(int process, int state) {
    return state > run.length(process) ? size : before[run.first(process) + state - 1] + 1;
  }
}
