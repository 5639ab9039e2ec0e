package io.cutcheck.detect.window;

import io.cutcheck.detect.order.CutBox;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/** A literal for each open event of a box that is read, and the causal order among them. */
final class EventLiterals {
  private static final int MOST_PASSED_ON = 16;

  private final EventOrder order;
  private final Events events;
  private final CutBox box;
  private final Circuit circuit;
  private final int[] firstSlot;
  private final Int2IntMap slotByLiteral = new Int2IntOpenHashMap();

  // By slot. An event without a literal has 0.
  private final int[] eventAt;
  private final int[] literalAt;
  private final int[] processAt;

  EventLiterals(EventOrder order, CutBox box, Circuit circuit) {
    this.order = order;
    this.events = order.events();
    this.box = box;
    this.circuit = circuit;
    circuit.grow(box.openEvents());
    firstSlot = new int[box.low().length + 1];
    eventAt = new int[box.openEvents()];
    literalAt = new int[eventAt.length];
    processAt = new int[eventAt.length];
    for (int process = 0, slot = 0; process < box.low().length; process++) {
      for (int state = box.low()[process]; state < box.high()[process]; state++) {
        processAt[slot] = process;
        eventAt[slot++] = events.first(process) + state;
      }
      firstSlot[process + 1] = slot;
    }
  }

  int of(int event) {
    return ofSlot(slotOf(event));
  }

  private int ofSlot(int slot) {
    if (literalAt[slot] == 0) {
      literalAt[slot] = circuit.newLiteral();
      slotByLiteral.put(literalAt[slot], slot);
    }
    return literalAt[slot];
  }

  /** The process of the literal's event, or -1 for a gate. */
  int processOf(int literal) {
    int slot = slotByLiteral.getOrDefault(literal & ~1, -1);
    return slot < 0 ? -1 : processAt[slot];
  }

  /** Whether one literal has an event, and the other lacks it or an earlier one of its process. */
  boolean contradict(int has, int lacks) {
    int later = slotByLiteral.getOrDefault(has, -1);
    int earlier = later < 0 ? -1 : slotByLiteral.getOrDefault(lacks ^ 1, -1);
    return earlier >= 0 && earlier <= later && processAt[earlier] == processAt[later];
  }

  int reaching(int process, int state) {
    return ofSlot(firstSlot[process] + state - 1 - box.low()[process]);
  }

  private int slotOf(int event) {
    int process = events.processOf(event);
    return firstSlot[process] + event - events.first(process) - box.low()[process];
  }

  /** An event that nothing reads gets a literal only where that saves implications. */
  void requireOrder() {
    int[] firstNeed = new int[eventAt.length + 1];
    int[] needs = listNeeds(firstNeed);
    int[] inOrder = needsFirst(firstNeed, needs);
    int[] readers = new int[eventAt.length];
    for (int at = inOrder.length - 1; at >= 0; at--) {
      int slot = inOrder[at];
      int end = literalAt[slot] != 0 || readers[slot] > 0 ? firstNeed[slot + 1] : 0;
      for (int need = firstNeed[slot]; need < end; need++) {
        readers[needs[need]]++;
      }
    }
    var pasts = new LatestSlots(processAt, box.low().length);
    for (int slot : inOrder) {
      if (literalAt[slot] == 0 && readers[slot] == 0) {
        continue;
      }
      int size = pasts.unite(slot, needs, firstNeed[slot], firstNeed[slot + 1]);
      if (literalAt[slot] != 0
          || size >= MOST_PASSED_ON
          || size * readers[slot] > size + readers[slot]) {
        int later = ofSlot(slot);
        for (int at = 0; at < size; at++) {
          circuit.require(later ^ 1, literalAt[pasts.get(slot, at)]);
        }
        pasts.replaceByItself(slot);
      }
    }
  }

  private int[] listNeeds(int[] firstNeed) {
    Edges edges = order.needs();
    IntArrayList needs = new IntArrayList(2 * eventAt.length);
    for (int slot = 0; slot < eventAt.length; slot++) {
      if (slot > firstSlot[processAt[slot]]) {
        needs.add(slot - 1);
      }
      for (int edge = edges.first(eventAt[slot]); edge < edges.first(eventAt[slot] + 1); edge++) {
        int needed = edges.target(edge);
        int process = events.processOf(needed);
        int place = needed - events.first(process) - box.low()[process];
        if (place >= 0) {
          needs.add(firstSlot[process] + place);
        }
      }
      firstNeed[slot + 1] = needs.size();
    }
    return needs.elements();
  }

  private static int[] needsFirst(int[] firstNeed, int[] needs) {
    int[] sorted = new int[firstNeed.length - 1];
    int[] next = firstNeed.clone();
    int[] path = new int[sorted.length];
    boolean[] isSeen = new boolean[sorted.length];
    for (int root = 0, size = 0; root < sorted.length; root++) {
      path[0] = root;
      for (int depth = isSeen[root] ? -1 : 0; depth >= 0; ) {
        int slot = path[depth];
        isSeen[slot] = true;
        if (next[slot] == firstNeed[slot + 1]) {
          sorted[size++] = slot;
          depth--;
        } else if (!isSeen[needs[next[slot]++]]) {
          path[++depth] = needs[next[slot] - 1];
        }
      }
    }
    return sorted;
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
