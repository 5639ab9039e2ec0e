package io.cutcheck.verify.solved;

import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;

/** Literals that say whether a cut of a window has an event, and implications among them. */
final class WindowEvents {
  /** An event that is not read gets a literal if it has more latest events in its past. */
  private static final int FEW_NEEDS = 3;

  private final CutInterval window;
  private final HappenedBefore order;
  private final Run run;
  private final Gates gates;
  private final Int2IntMap literals = new Int2IntLinkedOpenHashMap();

  /** For an event, some events with literals that every cut with it has. */
  private final Int2ObjectMap<int[]> pasts = new Int2ObjectOpenHashMap<>();

  WindowEvents(CutInterval window, Gates gates) {
    this.window = window;
    this.order = window.order();
    this.run = window.run();
    this.gates = gates;
    gates.reserve(2 * window.width());
  }

  int has(int event) {
    if (order.isIn(event, window.lower())) {
      return Gates.TRUE;
    }
    return order.isIn(event, window.upper())
        ? literals.computeIfAbsent(event, (int _) -> gates.fresh())
        : Gates.FALSE;
  }

  int reached(int process, int state) {
    return has(order.first(process) + state - 1);
  }

  int inFlight(int message) {
    int receive = run.receive(message);
    return gates.and(has(run.send(message)), receive == Run.LOST ? Gates.TRUE : has(receive) ^ 1);
  }

  /** The events that a solution has. */
  int[] in(BitSet trueVariables) {
    return literals
        .keySet()
        .intStream()
        .filter(it -> trueVariables.get(literals.get(it) >> 1))
        .toArray();
  }

  /** Call it last. An implication that it missed would only let more solutions in. */
  void addOrder() {
    for (int event : pastFirst()) {
      int[] past = latestOfEachProcess(pastOfNeeds(event));
      if (literals.containsKey(event) || past.length > FEW_NEEDS) {
        for (int earlier : past) {
          gates.clause(has(event) ^ 1, has(earlier));
        }
        past = new int[] {event};
      }
      pasts.put(event, past);
      if (event < run.events()
          && order.firstTickAfter(event) <= window.upper()[order.tickProcess()]) {
        pasts.merge(tick(order.firstTickAfter(event)), past, this::joined);
      }
    }
  }

  private int[] joined(int[] some, int[] more) {
    IntArrayList all = new IntArrayList(some);
    all.addElements(some.length, more);
    return latestOfEachProcess(all);
  }

  private int tick(int number) {
    return order.first(order.tickProcess()) + number - 1;
  }

  private int[] pastFirst() {
    IntArrayList open = new IntArrayList();
    for (int process = 0; process < order.processes(); process++) {
      for (int state = window.lower()[process]; state < window.upper()[process]; state++) {
        open.add(order.first(process) + state);
      }
    }
    int[] events = open.toIntArray();
    IntArrays.quickSort(events, (a, b) -> Long.compare(placeOf(a), placeOf(b)));
    return events;
  }

  private long placeOf(int event) {
    return (long) order.lastTickBefore(event) << 32
        | (event < run.events() ? run.rank(event) + 1 : 0);
  }

  /** A tick's entry already has the pasts of the events that are directly before it. */
  private IntArrayList pastOfNeeds(int event) {
    IntArrayList past = new IntArrayList();
    if (order.number(event) > 1) {
      addPast(event - 1, past);
    }
    if (event >= run.events()) {
      addPast(event, past);
      return past;
    }
    for (int slot = run.firstReceipts()[event]; slot < run.firstReceipts()[event + 1]; slot++) {
      addPast(run.sendsReceived()[slot], past);
    }
    if (order.lastTickBefore(event) > 0) {
      addPast(tick(order.lastTickBefore(event)), past);
    }
    return past;
  }

  private void addPast(int event, IntArrayList past) {
    past.addElements(past.size(), pasts.getOrDefault(event, IntArrays.EMPTY_ARRAY));
  }

  private int[] latestOfEachProcess(IntArrayList events) {
    int[] sorted = events.toIntArray();
    Arrays.sort(sorted);
    IntArrayList latest = new IntArrayList(sorted.length);
    for (int at = sorted.length - 1; at >= 0; at--) {
      if (latest.isEmpty() || order.processOf(latest.topInt()) != order.processOf(sorted[at])) {
        latest.add(sorted[at]);
      }
    }
    return latest.toIntArray();
  }
}
