package io.cutcheck.verify.order;

import io.cutcheck.verify.run.Run;
import java.util.BitSet;

/**
 * A list of boxes of states that covers some set of cuts. From one window to the next, no process's
 * least or greatest state falls. Only states from 1 on may be asked about.
 */
public interface Windows {
  int size();

  /** The windows that may have a cut, as a new set. What is said of the others means nothing. */
  default BitSet occupied() {
    BitSet all = new BitSet();
    all.set(0, size());
    return all;
  }

  /** The first window in which the process may have got to this state; {@link #size} if none. */
  int mayReach(int process, int state);

  /** The first window in which the process must have got to this state; {@link #size} if none. */
  int mustReach(int process, int state);

  /**
   * Replaces each of the first so many events by the first window that may have it, or else that
   * must.
   */
  default void firstWith(Run run, int[] events, int count, boolean may) {
    for (int i = 0; i < count; i++) {
      int process = run.processOf(events[i]);
      int state = events[i] - run.first(process) + 1;
      events[i] = may ? mayReach(process, state) : mustReach(process, state);
    }
  }
}
