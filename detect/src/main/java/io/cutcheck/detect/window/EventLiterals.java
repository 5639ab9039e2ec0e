package io.cutcheck.detect.window;

import io.cutcheck.detect.order.CutBox;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/** A literal for each open event of a box that is read, and the causal order among them. */
final class EventLiterals {
  private static final int MOST_PASSED_ON = 16;

  private final EventOrder order;
  private final Events events;
  private final CutBox box;
  private final Circuit circuit;
  private final int[] firstSlot;

  // By slot. An event without a literal has 0.
  private final int[] eventAt;
  private final int[] literalAt;

  EventLiterals(EventOrder order, CutBox box, Circuit circuit) {
    this.order = order;
    this.events = order.events();
    this.box = box;
    this.circuit = circuit;
    circuit.grow(2L * box.openEvents());
    firstSlot = new int[box.low().length];
    eventAt = new int[box.openEvents()];
    literalAt = new int[eventAt.length];
    for (int process = 0, slot = 0; process < firstSlot.length; process++) {
      firstSlot[process] = slot;
      for (int state = box.low()[process]; state < box.high()[process]; state++) {
        eventAt[slot++] = events.first(process) + state;
      }
    }
  }

  int of(int event) {
    int slot = slotOf(event);
    if (literalAt[slot] == 0) {
      literalAt[slot] = circuit.newLiteral();
    }
    return literalAt[slot];
  }

  int reaching(int process, int state) {
    return of(events.event(process, state));
  }

  private int slotOf(int event) {
    int process = events.processOf(event);
    return firstSlot[process] + event - events.first(process) - box.low()[process];
  }

  /** An event that nothing reads gets a literal only where that saves implications. */
  void requireOrder() {
    int[] ranks = order.ranks();
    int[] inOrder =
        Arrays.stream(eventAt).map(it -> ranks[it]).sorted().map(order::eventAt).toArray();
    int[][] needs = new int[eventAt.length][];
    int[] readers = new int[eventAt.length];
    for (int at = inOrder.length - 1; at >= 0; at--) {
      int slot = slotOf(inOrder[at]);
      if (literalAt[slot] != 0 || readers[slot] > 0) {
        needs[slot] = slotsNeededBy(inOrder[at]);
        for (int needed : needs[slot]) {
          readers[needed]++;
        }
      }
    }
    int[][] implied = new int[eventAt.length][];
    for (int event : inOrder) {
      int slot = slotOf(event);
      if (needs[slot] == null) {
        continue;
      }
      int[] past = latestAmong(needs[slot], implied);
      if (literalAt[slot] == 0
          && past.length < MOST_PASSED_ON
          && past.length * readers[slot] <= past.length + readers[slot]) {
        implied[slot] = past;
      } else {
        for (int earlier : past) {
          circuit.require(of(event) ^ 1, of(earlier));
        }
        implied[slot] = new int[] {event};
      }
    }
  }

  private int[] slotsNeededBy(int event) {
    IntArrayList slots = new IntArrayList(2);
    if (slotOf(event) > firstSlot[events.processOf(event)]) {
      slots.add(slotOf(event) - 1);
    }
    Edges needs = order.needs();
    for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
      if (!box.alwaysHas(needs.target(edge))) {
        slots.add(slotOf(needs.target(edge)));
      }
    }
    return slots.toIntArray();
  }

  /** Of the events that these slots imply, the last of each process. */
  private int[] latestAmong(int[] slots, int[][] implied) {
    if (slots.length == 1) {
      return implied[slots[0]];
    }
    IntArrayList all = new IntArrayList();
    for (int slot : slots) {
      all.addElements(all.size(), implied[slot]);
    }
    int[] sorted = all.toIntArray();
    Arrays.sort(sorted);
    int size = 0;
    for (int at = 0; at < sorted.length; at++) {
      if (at + 1 == sorted.length
          || events.processOf(sorted[at]) != events.processOf(sorted[at + 1])) {
        sorted[size++] = sorted[at];
      }
    }
    return Arrays.copyOf(sorted, size);
  }

  /** The least cut of the box that has the events whose variables are true. */
  int[] cutOf(BitSet trueVariables) {
    int[] cut = box.low().clone();
    IntArrayList wanted = new IntArrayList();
    for (int slot = 0; slot < eventAt.length; slot++) {
      if (literalAt[slot] != 0 && trueVariables.get(literalAt[slot] >> 1)) {
        wanted.add(eventAt[slot]);
      }
    }
    Edges needs = order.needs();
    while (!wanted.isEmpty()) {
      int event = wanted.popInt();
      int process = events.processOf(event);
      for (int next = events.first(process) + cut[process]; next <= event; next++, cut[process]++) {
        for (int edge = needs.first(next); edge < needs.first(next + 1); edge++) {
          wanted.add(needs.target(edge));
        }
      }
    }
    return cut;
  }
}
