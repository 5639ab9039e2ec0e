package io.cutcheck.detect.formula;

import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Collects by how much events change a sum, in any order, and turns that into a step function for
 * each process. Changes are filed by process as they come, and added up one process at a time,
 * which stays in the cache. One instance serves many sums in turn, each at the cost of its own
 * changes.
 */
public final class EventChanges {
  private static final int FIRST_ROOM = 16;
  private static final int WORD_BITS = 6;

  private final Events events;

  // By process: how many changes it has, and the state and the amount of each.
  private final int[] counts;
  private final int[][] states;
  private final long[][] amounts;

  // For one process: each state's amount, and a bit for each that has one. Otherwise all 0.
  private long[] amountAt = {};
  private long[] changed = {};

  private final StepFunction.Builder builder = new StepFunction.Builder();

  public EventChanges(Events events) {
    this.events = events;
    counts = new int[events.processCount()];
    states = new int[counts.length][0];
    amounts = new long[counts.length][0];
  }

  public void add(int event, long amount) {
    int process = events.processOf(event);
    add(process, event - events.first(process) + 1, amount);
  }

  public void add(StepFunction steps, long factor) {
    for (int step = 1; step < steps.size(); step++) {
      add(steps.process(), steps.start(step), factor * (steps.value(step) - steps.value(step - 1)));
    }
  }

  /** A message counts at its send, and against its receipt. */
  void add(InFlightSum flight, long factor, Messages messages) {
    for (int entry = 0; entry < flight.size(); entry++) {
      int message = flight.message(entry);
      add(messages.sendEvent(message), factor * flight.weight(entry));
      if (messages.receiveEvent(message) != Messages.LOST) {
        add(messages.receiveEvent(message), -factor * flight.weight(entry));
      }
    }
  }

  private void add(int process, int state, long amount) {
    if (counts[process] == states[process].length) {
      makeRoom(process);
    }
    int at = counts[process]++;
    states[process][at] = state;
    amounts[process][at] = amount;
  }

  /** Changes that far outnumber a process's events are added up first, which bounds the memory. */
  private void makeRoom(int process) {
    if (counts[process] > 2 * events.countOf(process)) {
      add(takeTotal(process), 1);
    } else {
      // A process that has more than a few changes mostly has very many.
      int room =
          counts[process] == 0
              ? FIRST_ROOM
              : Math.max(2 * counts[process], events.countOf(process) / 2);
      states[process] = Arrays.copyOf(states[process], room);
      amounts[process] = Arrays.copyOf(amounts[process], room);
    }
  }

  /**
   * Returns the running totals of the processes whose changes don't all cancel, and forgets all.
   */
  public List<StepFunction> drain() {
    List<StepFunction> parts = new ArrayList<>();
    for (int process = 0; process < counts.length; process++) {
      if (counts[process] > 0) {
        parts.add(takeTotal(process));
      }
    }
    parts.removeIf(part -> part.size() == 1);
    return parts;
  }

  private StepFunction takeTotal(int process) {
    int words = (events.countOf(process) >> WORD_BITS) + 1;
    if (changed.length < words) {
      changed = new long[2 * words];
      amountAt = new long[changed.length << WORD_BITS];
    }
    int[] its = states[process];
    long[] itsAmounts = amounts[process];
    for (int at = counts[process] - 1; at >= 0; at--) {
      amountAt[its[at]] += itsAmounts[at];
      changed[its[at] >> WORD_BITS] |= 1L << its[at];
    }
    builder.start(process, counts[process] + 1);
    long total = 0;
    for (int word = 0; word < words; word++) {
      for (long left = changed[word]; left != 0; left &= left - 1) {
        int state = word << WORD_BITS | Long.numberOfTrailingZeros(left);
        total += amountAt[state];
        amountAt[state] = 0;
        builder.set(state, total);
      }
      changed[word] = 0;
    }
    counts[process] = 0;
    return builder.build();
  }
}
