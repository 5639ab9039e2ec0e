package io.cutcheck.verify.column;

import io.cutcheck.verify.run.Run;

/**
 * Finds a variable's step at any state in constant time. It has a bit for each state of each
 * process, which is set where a step starts, and counts the bits up to each word (Jacobson 1989).
 */
public final class StepIndex {
  /** By process, the bit of its state 0. */
  private final int[] firstBit;

  /** Each has 32 bits in its low half, and the number of set bits before them in the high. */
  private final long[] words;

  StepIndex(Run run, int[] firstStep, int[] states) {
    this.firstBit = new int[run.processes()];
    this.words = new long[(run.events() + run.processes()) / Integer.SIZE + 1];
    for (int process = 0; process < firstBit.length; process++) {
      firstBit[process] = run.first(process) + process;
      for (int step = firstStep[process]; step < firstStep[process + 1]; step++) {
        int bit = firstBit[process] + states[step];
        words[bit >> 5] |= 1L << (bit & 31);
      }
    }
    for (int word = 0, count = 0; word < words.length; word++) {
      words[word] |= (long) count << 32;
      count += Integer.bitCount((int) words[word]);
    }
  }

  /** Gives the step of each of some states. */
  public void stepsAt(int[] processes, int[] states, int count, int[] steps) {
    for (int i = 0; i < count; i++) {
      int bit = firstBit[processes[i]] + states[i];
      long word = words[bit >> 5];
      steps[i] = (int) (word >> 32) - 1 + Integer.bitCount((int) word << ~bit);
    }
  }
}
