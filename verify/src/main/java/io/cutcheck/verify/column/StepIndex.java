package io.cutcheck.verify.column;

import io.cutcheck.verify.run.Run;
import java.util.stream.IntStream;

/**
 * Finds a variable's step at any state in constant time. It has a bit for each state of each
 * process, which is set where a step starts, and counts the bits up to each word (Jacobson 1989).
 */
public final class StepIndex {
  final Run run;

  /** By process, the bit of its state 0. */
  private final int[] firstBit;

  private final long[] words;
  private final int[] stepsBefore;

  StepIndex(Run run, int[] firstStep, int[] states) {
    this.run = run;
    this.firstBit = IntStream.range(0, run.processes()).map(p -> run.first(p) + p).toArray();
    this.words = new long[(run.events() + run.processes()) / Long.SIZE + 1];
    this.stepsBefore = new int[words.length];
    for (int process = 0; process < firstBit.length; process++) {
      for (int step = firstStep[process]; step < firstStep[process + 1]; step++) {
        int bit = firstBit[process] + states[step];
        words[bit >> 6] |= 1L << bit;
      }
    }
    for (int word = 1; word < words.length; word++) {
      stepsBefore[word] = stepsBefore[word - 1] + Long.bitCount(words[word - 1]);
    }
  }

  public int stepAt(int process, int state) {
    int bit = firstBit[process] + state;
    return stepsBefore[bit >> 6] + Long.bitCount(words[bit >> 6] << ~bit) - 1;
  }
}
