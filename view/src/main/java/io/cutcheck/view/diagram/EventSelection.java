package io.cutcheck.view.diagram;

import io.cutcheck.trace.Events;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The events that a diagram shows.
 *
 * @param scope its name in a {@link DiagramWindow}
 * @param chosen the events, or null for all
 */
record EventSelection(String scope, BitSet chosen) {
  static final EventSelection ALL = new EventSelection("all", null);

  boolean isAll() {
    return chosen == null;
  }

  boolean has(int event) {
    return isAll() || chosen.get(event);
  }

  /** Those of a process that lie between two of its states. */
  IntStream between(Events events, int process, int fromState, int toState) {
    int first = events.first(process);
    return IntStream.range(first + fromState, first + toState).filter(this::has);
  }
}
