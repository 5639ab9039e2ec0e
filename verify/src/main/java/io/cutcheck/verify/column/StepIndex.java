package io.cutcheck.verify.column;

import io.cutcheck.verify.run.RankedBits;
import io.cutcheck.verify.run.Run;
import java.util.Optional;

/**
 * Finds a series' step at any state in constant time. It has a bit for each state of each series,
 * which is set where a step starts. Before the first step it finds the last of an earlier series,
 * and without a series -1.
 */
public final class StepIndex {
  /** A map is indexed if that takes no more than so many bits for each of its steps. */
  private static final int MOST_BITS_A_STEP = 96;

  /**
   * By key plus one, and by process, the bit of state 0. No bit is set where absent series start.
   */
  private final int[] firstBit;

  private final int width;
  private final RankedBits starts;

  private StepIndex(Run run, StepTable table, int longest, int size) {
    this.width = run.processes();
    this.firstBit = new int[(table.keys() + 1) * width];
    int[] bits = new int[size / Integer.SIZE + 1];
    for (int key = 0, series = 0, next = longest + 1; key < table.keys(); key++) {
      for (; series < table.firstSeries[key + 1]; series++) {
        int process = table.processes[series];
        firstBit[(key + 1) * width + process] = next;
        for (int step = table.firstStep[series], end = table.firstStep[series + 1];
            step < end;
            step++) {
          int bit = next + table.states[step] - table.origins[process];
          bits[bit >> 5] |= 1 << bit;
        }
        next += run.length(process) + 1;
      }
    }
    this.starts = new RankedBits(bits);
  }

  /** Nothing for a map whose series are too many or too sparse. */
  static Optional<StepIndex> of(Run run, StepTable table) {
    long room =
        table.isVariable()
            ? Integer.MAX_VALUE
            : Math.min(1 << 30, (long) MOST_BITS_A_STEP * table.steps())
                - 16L * table.keys() * run.processes();
    long size = 0;
    int longest = 0;
    for (int process = 0; process < run.processes(); process++) {
      longest = Math.max(longest, run.length(process));
    }
    for (int series = 0; series < table.processes.length && size < room; series++) {
      size += run.length(table.processes[series]) + 1;
    }
    return size < room
        ? Optional.of(new StepIndex(run, table, longest, (int) size + longest + 1))
        : Optional.empty();
  }

  /** Gives the step of each of some keys and states. An absent key is -1. */
  public void stepsAt(long[] keys, int[] processes, int[] states, int count, int[] steps) {
    for (int i = 0; i < count; i++) {
      steps[i] =
          starts.countUpTo(firstBit[((int) keys[i] + 1) * width + processes[i]] + states[i]) - 1;
    }
  }
}
