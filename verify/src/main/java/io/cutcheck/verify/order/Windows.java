package io.cutcheck.verify.order;

/**
 * A list of boxes of states that covers some set of cuts. From one window to the next, no process's
 * least or greatest state falls. Only states from 1 on may be asked about.
 */
public interface Windows {
  int size();

  /** The first window in which the process may have got to this state; {@link #size} if none. */
  int mayReach(int process, int state);

  /** The first window in which the process must have got to this state; {@link #size} if none. */
  int mustReach(int process, int state);
}
