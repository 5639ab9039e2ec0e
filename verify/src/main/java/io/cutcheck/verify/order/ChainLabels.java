package io.cutcheck.verify.order;

import io.cutcheck.query.Schedule;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.Ticks;

/**
 * Labels every event against one chain, whose positions are numbered from 1: with the last position
 * in its past, and the first in its future, itself included. If {@code future[e] <= past[f]}, every
 * cut that has f has e. Both labels rise along each process. (This is one column of a chain
 * decomposition: Jagadish 1990.)
 */
public record ChainLabels(int[] past, int[] future) {
  /** The future label of an event that no position of the chain depends on. */
  public static final int NEVER = Ticks.NONE;

  /** The chain is all events, in the order of a faultless schedule. */
  public static ChainLabels ofSchedule(Run run, Schedule schedule) {
    int[] positions = new int[run.events()];
    int[] done = new int[run.processes()];
    for (int turn = 0, position = 0; turn < schedule.turns(); turn++) {
      int process = schedule.process(turn);
      for (int step = 0; step < schedule.length(turn); step++) {
        positions[run.first(process) + done[process]++] = ++position;
      }
    }
    return new ChainLabels(positions, positions);
  }

  /** Whether the chain shows that every cut with the later event has the earlier one. */
  public boolean orders(int earlier, int later) {
    return future[earlier] <= past[later];
  }
}
