package io.cutcheck.detect.window;

import io.cutcheck.detect.order.CutBox;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntConsumer;

/**
 * The cases of a {@link CaseTable} that are live at a tick which moves forward, each in a numbered
 * <em>slot</em>, and which of them exclude each other. Two do if they are of one member, or if one
 * has an event that needs one which the other lacks. Cases of which no two do are true together, at
 * the least cut of the tick that has their events.
 *
 * <p>Cases are loaded 64 at a time. One pass each way over the events that are open at the tick
 * compares them with all that have a slot.
 */
final class LiveCases {
  private static final int STEPS_PER_SLOT = 4;
  private static final int STEPS_PER_CASE = 12;

  private final CaseTable table;
  private final TickRange ticks;
  private final CausalNodes nodes;
  private final Meter meter;

  /** The cases that are live at some of the ticks, in the order of their first. */
  private final int[] cases;

  /** By literal of those cases: twice its event's place among the nodes, and its sign. */
  private final int[] places;

  private final int[] firstPlace;

  // By slot: its index among the cases, or -1, and the next slot that leaves at the same tick.
  private final int[] indexOf;
  private final int[] nextToLeave;

  /** By slot, and then by each slot that was taken no later: a bit for each case of its load. */
  private final long[][] excluded;

  /** By tick, one more than the first slot that is live for the last time. */
  private final int[] firstToLeave;

  private final IntArrayList free = new IntArrayList();
  private final Int2LongMap loadedOfMember = new Int2LongOpenHashMap(4 * Long.SIZE);

  // The load: slots, of which those from "admitted" on have not begun, and those that can't be
  // true.
  private final int[] load = new int[Long.SIZE];
  private int loaded;
  private int admitted;
  private long impossible;

  private final byte[] bitOf;
  private int nextIndex;
  private int usedSlots;
  private int tick;

  LiveCases(CaseTable table, TickRange ticks, EventOrder order, CutBox box, Meter meter) {
    this.table = table;
    this.ticks = ticks;
    this.meter = meter;
    nodes = new CausalNodes(order, box, meter);
    cases = table.liveDuring(ticks, meter);
    firstPlace = new int[cases.length + 1];
    IntArrayList all = new IntArrayList(2 * cases.length);
    for (int index = 0; index < cases.length; index++) {
      int at = cases[index];
      for (int next = table.firstLiterals()[at]; next < table.firstLiterals()[at + 1]; next++) {
        int literal = table.literals()[next];
        all.add(2 * nodes.placeOf(literal >> 1) + (literal & 1));
        if (!CaseStack.has(literal)) {
          nodes.watch(literal >> 1);
        }
      }
      firstPlace[index + 1] = all.size();
    }
    places = all.elements();
    meter.charge((long) STEPS_PER_CASE * cases.length + all.size());
    int slots = table.mostLive(ticks) + Long.SIZE;
    indexOf = new int[slots];
    nextToLeave = new int[slots];
    excluded = new long[slots][];
    bitOf = new byte[slots];
    firstToLeave = new int[ticks.last() - ticks.first() + 1];
    tick = ticks.first();
  }

  int slots() {
    return indexOf.length;
  }

  int caseIn(int slot) {
    return cases[indexOf[slot]];
  }

  /** Of two different slots. */
  boolean exclude(int one, int other) {
    return indexOf[one] > indexOf[other]
        ? (excluded[one][other] >>> bitOf[one] & 1) != 0
        : (excluded[other][one] >>> bitOf[other] & 1) != 0;
  }

  /** Moves on, and tells of the slots that leave, and then of those that enter and can be true. */
  void moveTo(int later, IntConsumer leaves, IntConsumer enters) {
    for (; tick < later; tick++) {
      for (int slot = firstToLeave[tick - ticks.first()] - 1; slot >= 0; slot = nextToLeave[slot]) {
        leaves.accept(slot);
        release(slot);
      }
    }
    int begun = table.begunBefore(tick + 1);
    while (admitted < loaded
        || nextIndex < cases.length && cases[nextIndex] < begun && loadNext()) {
      int slot = load[admitted];
      if (caseIn(slot) >= begun) {
        return;
      }
      int last = table.lastTicks()[caseIn(slot)];
      if (last < tick || (impossible >>> admitted & 1) != 0) {
        release(slot);
      } else {
        int place = Math.min(last, ticks.last()) - ticks.first();
        nextToLeave[slot] = firstToLeave[place] - 1;
        firstToLeave[place] = slot + 1;
        enters.accept(slot);
      }
      admitted++;
    }
  }

  private void release(int slot) {
    indexOf[slot] = -1;
    excluded[slot] = null;
    free.add(slot);
  }

  /** False if all cases that are left have ended. */
  private boolean loadNext() {
    loaded = 0;
    admitted = 0;
    loadedOfMember.clear();
    for (; nextIndex < cases.length && loaded < load.length; nextIndex++) {
      int at = cases[nextIndex];
      if (table.lastTicks()[at] >= tick) {
        int slot = free.isEmpty() ? usedSlots++ : free.popInt();
        indexOf[slot] = nextIndex;
        bitOf[slot] = (byte) loaded;
        int member = table.members()[at];
        loadedOfMember.put(member, loadedOfMember.get(member) | 1L << loaded);
        load[loaded++] = slot;
        reachWhatItHas(at);
      }
    }
    long[] words = new long[usedSlots];
    addExclusions(0, words);
    addExclusions(1, words);
    impossible = 0;
    for (int bit = 0; bit < loaded; bit++) {
      impossible |= words[load[bit]] & 1L << bit;
      excluded[load[bit]] = words;
    }
    for (int slot = 0; slot < usedSlots; slot++) {
      words[slot] |= indexOf[slot] < 0 ? 0 : loadedOfMember.get(table.members()[caseIn(slot)]);
    }
    meter.charge((long) STEPS_PER_SLOT * usedSlots + STEPS_PER_CASE * loaded);
    return loaded > 0;
  }

  private void reachWhatItHas(int at) {
    for (int next = table.firstLiterals()[at]; next < table.firstLiterals()[at + 1]; next++) {
      if (CaseStack.has(table.literals()[next])) {
        nodes.reach(table.literals()[next] >> 1);
      }
    }
  }

  /** Follows the order from the load's literals of this sign to all slots' of the other. */
  private void addExclusions(int sign, long[] words) {
    long[] bits = nodes.bits();
    int first = nodes.size();
    if (sign == 0) {
      for (int bit = 0; bit < loaded; bit++) {
        first = Math.min(first, firstLacked(indexOf[load[bit]]));
      }
    } else {
      for (int slot = 0; slot < usedSlots; slot++) {
        first = indexOf[slot] < 0 ? first : Math.min(first, firstLacked(indexOf[slot]));
      }
    }
    for (int bit = 0; bit < loaded; bit++) {
      int index = indexOf[load[bit]];
      for (int next = firstPlace[index]; next < firstPlace[index + 1]; next++) {
        int node = nodes.nodeAt(places[next] >> 1);
        if ((places[next] & 1) == sign && node >= first) {
          bits[node] |= 1L << bit;
        }
      }
    }
    if (sign == 0) {
      nodes.spreadForward(first);
    } else {
      nodes.spreadBackward(first);
    }
    int visits = 0;
    for (int slot = 0; slot < usedSlots; slot++) {
      int index = indexOf[slot];
      if (index >= 0) {
        for (int next = firstPlace[index]; next < firstPlace[index + 1]; next++, visits++) {
          if ((places[next] & 1) != sign) {
            words[slot] |= bits[nodes.nodeAt(places[next] >> 1)];
          }
        }
      }
    }
    meter.charge(visits);
    nodes.clear(first);
  }

  /** The first node of an event that a case lacks, among those that have been reached. */
  private int firstLacked(int index) {
    int first = Integer.MAX_VALUE;
    for (int next = firstPlace[index]; next < firstPlace[index + 1]; next++) {
      int node = CaseStack.has(places[next]) ? 0 : nodes.nodeAt(places[next] >> 1);
      first = node == 0 ? first : Math.min(first, node);
    }
    return first;
  }
}
