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

  /** The first window that may have the event, or else the first that must. */
  default int firstWith(Run run, int event, boolean may) {
    int process = run.processOf(event);
    int state = event - run.first(process) + 1;
    return may ? mayReach(process, state) : mustReach(process, state);
  }
}
