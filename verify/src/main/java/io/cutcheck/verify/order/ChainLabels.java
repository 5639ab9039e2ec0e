package io.cutcheck.verify.order;

import io.cutcheck.verify.run.Run;
import java.util.Arrays;

/**
 * Labels every event against one chain, whose positions are numbered from 1: with the last position
 * in its past, and the first in its future, itself included. If the future label of e is at most
 * the past label of f, every cut that has f has e. (This is one column of a chain decomposition:
 * Jagadish 1990.)
 */
public record ChainLabels(EventLabels past, EventLabels future) {
  /** Labels for the whole run that order nothing yet. */
  static ChainLabels blank(Run run) {
    int[] empty = new int[run.processes() + 1];
    int[] full = Arrays.copyOf(run.fullCut(), empty.length);
    return new ChainLabels(
        new EventLabels(empty, full, 0), new EventLabels(empty, full, EventLabels.NEVER));
  }

  /** For labels of the whole run. */
  void set(int event, int last, int first) {
    past.labels[event] = last;
    future.labels[event] = first;
  }
}
