package io.cutcheck.verify.order;

import io.cutcheck.verify.run.Run;

/** What a set of cuts settles. Each event is one of the run, and is given with its process. */
public interface SettledEvents {
  boolean isInAll(int process, int event);

  boolean isInNone(int process, int event);

  /** The cuts between two bounds. */
  record Between(Run run, int[] lower, int[] upper) implements SettledEvents {
    @Override
    public boolean isInAll(int process, int event) {
      return event - run.first(process) < lower[process];
    }

    @Override
    public boolean isInNone(int process, int event) {
      return event - run.first(process) >= upper[process];
    }
  }
}
