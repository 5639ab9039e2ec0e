package io.cutcheck.verify.column;

import io.cutcheck.verify.run.RankedBits;
import io.cutcheck.verify.run.Run;

/**
 * Finds a variable's step at any state in constant time. It has a bit for each state of each
 * process, which is set where a step starts.
 */
public final class StepIndex {
  /** By process, the bit of its state 0. */
  private final int[] firstBit;

  private final RankedBits starts;

  StepIndex(Run run, int[] firstStep, int[] states) {
    this.firstBit = new int[run.processes()];
    int[] bits = new int[(run.events() + run.processes()) / Integer.SIZE + 1];
    for (int process = 0; process < firstBit.length; process++) {
      firstBit[process] = run.first(process) + process;
      for (int step = firstStep[process]; step < firstStep[process + 1]; step++) {
        int bit = firstBit[process] + states[step];
        bits[bit >> 5] |= 1 << bit;
      }
    }
    this.starts = new RankedBits(bits);
  }

  /** Gives the step of each of some states. */
  public void stepsAt(int[] processes, int[] states, int count, int[] steps) {
    for (int i = 0; i < count; i++) {
      steps[i] = starts.countUpTo(firstBit[processes[i]] + states[i]) - 1;
    }
  }
}
