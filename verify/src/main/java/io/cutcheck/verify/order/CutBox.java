package io.cutcheck.verify.order;

import io.cutcheck.verify.run.Run;
import java.util.Arrays;

/**
 * The cuts from a least to a greatest one, with a state for each process of the run and none for
 * the ticks. The arrays are never changed.
 */
public record CutBox(int[] lower, int[] upper) {
  public static CutBox whole(Run run) {
    return new CutBox(new int[run.processes()], run.fullCut());
  }

  public static CutBox of(CutInterval cuts) {
    int processes = cuts.run().processes();
    return new CutBox(
        Arrays.copyOf(cuts.lower(), processes), Arrays.copyOf(cuts.upper(), processes));
  }
}
