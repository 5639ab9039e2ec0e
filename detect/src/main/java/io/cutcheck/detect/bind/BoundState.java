package io.cutcheck.detect.bind;

/**
 * What a reference to a state stands for while a query is bound: one state of the run, or a
 * process's state at the cut, perhaps some events back.
 *
 * @param number the state's number if it is fixed, and otherwise how many {@code prev}s apply
 */
record BoundState(int process, boolean fixed, int number) {
  static BoundState current(int process) {
    return new BoundState(process, false, 0);
  }

  static BoundState fixed(int process, int number) {
    return new BoundState(process, true, number);
  }

  BoundState previous() {
    return new BoundState(process, fixed, fixed ? Math.max(0, number - 1) : number + 1);
  }

  /** The state that this stands for where the process has done so many events. */
  int at(int done) {
    return fixed ? number : Math.max(0, done - number);
  }

  /** The least count of its process's events at which this, not being fixed, is at that state. */
  int reaching(int state) {
    return state == 0 ? 0 : state + number;
  }
}
