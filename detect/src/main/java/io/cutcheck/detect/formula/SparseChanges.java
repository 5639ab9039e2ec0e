package io.cutcheck.detect.formula;

import io.cutcheck.detect.order.RadixSort;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** By how much some events change a sum, in any order. Costs nothing for the run's other events. */
final class SparseChanges {
  /** The event in the high half, and the place of its amount in the low. */
  private final long[] keys;

  private final long[] amounts;
  private int size;

  SparseChanges(int capacity) {
    keys = new long[capacity];
    amounts = new long[capacity];
  }

  void add(StepFunction steps, Events events) {
    int beforeFirst = events.first(steps.process()) - 1;
    for (int step = 1; step < steps.size(); step++) {
      add(beforeFirst + steps.start(step), steps.value(step) - steps.value(step - 1));
    }
  }

  void add(InFlightSum flight, long factor, Messages messages) {
    for (int entry = 0; entry < flight.size(); entry++) {
      int message = flight.message(entry);
      add(messages.sendEvent(message), factor * flight.weight(entry));
      if (messages.receiveEvent(message) != Messages.LOST) {
        add(messages.receiveEvent(message), -factor * flight.weight(entry));
      }
    }
  }

  void add(int event, long amount) {
    keys[size] = (long) event << Integer.SIZE | size;
    amounts[size++] = amount;
  }

  /** The running total of each process that has a change. */
  List<StepFunction> byProcess(Events events) {
    int[] sorted = RadixSort.lowHalvesByHigh(Arrays.copyOf(keys, size), events.count());
    List<StepFunction> parts = new ArrayList<>();
    StepFunction.Builder part = new StepFunction.Builder();
    for (int next = 0; next < size; ) {
      int process = events.processOf(eventAt(sorted[next]));
      part.start(process, size);
      long total = 0;
      while (next < size && eventAt(sorted[next]) < events.first(process + 1)) {
        int event = eventAt(sorted[next]);
        total += amounts[sorted[next++]];
        if (next == size || eventAt(sorted[next]) != event) {
          part.set(event - events.first(process) + 1, total);
        }
      }
      parts.add(part.build());
    }
    return parts;
  }

  private int eventAt(int place) {
    return (int) (keys[place] >>> Integer.SIZE);
  }
}
