package io.cutcheck.verify.order;

import io.cutcheck.verify.run.Run;

/**
 * The windows of a longest chain through the whole run, with so many taken together as one. They
 * suit no question in particular, but often settle it, and all of a run's questions share them.
 */
final class LongestChainWindows implements Windows {
  private final Run run;
  private final ChainLabels labels;
  private final int shift;
  private final int size;

  LongestChainWindows(Run run, ChainLabels labels, int mostWindows) {
    this.run = run;
    this.labels = labels;
    int last = 0;
    for (int process = 0; process < run.processes(); process++) {
      last =
          run.length(process) == 0
              ? last
              : Math.max(last, labels.past()[run.first(process + 1) - 1]);
    }
    this.shift = Integer.SIZE - Integer.numberOfLeadingZeros(last / mostWindows);
    this.size = (last >> shift) + 1;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public int mayReach(int process, int state) {
    return state > run.length(process)
        ? size
        : firstWith(run, run.first(process) + state - 1, true);
  }

  @Override
  public int mustReach(int process, int state) {
    return state > run.length(process)
        ? size
        : firstWith(run, run.first(process) + state - 1, false);
  }

  @Override
  public int firstWith(Run ofEvent, int event, boolean may) {
    return may
        ? labels.past()[event] >> shift
        : Math.min(size - 1, labels.future()[event] - 1 >> shift) + 1;
  }
}
