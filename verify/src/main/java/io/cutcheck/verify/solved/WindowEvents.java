package io.cutcheck.verify.solved;

import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Literals that say whether a cut of a window has an event, and implications among them. The open
 * events have places, process by process.
 */
final class WindowEvents {
  /** An event that is not read gets a literal if it has more latest events in its past. */
  private static final int FEW_NEEDS = 3;

  private static final int NONE = -1;

  private final CutInterval window;
  private final HappenedBefore order;
  private final Run run;
  private final Gates gates;

  /** By process, an open event less its place. */
  private final int[] offsets;

  // By place. An event without a literal has 0.
  private final int[] processes;
  private final int[] literals;

  /** By an event's literal. */
  private final Int2IntMap places = new Int2IntOpenHashMap();

  /** What each event directly needs, as lists by its place. */
  private final int[] firstNeed;

  private final IntArrayList nextNeed = new IntArrayList();
  private final IntArrayList needed = new IntArrayList();

  /** By place, some places with literals that every cut with that event has. Null until known. */
  private final int[][] pasts;

  WindowEvents(CutInterval window, Gates gates) {
    this.window = window;
    this.order = window.order();
    this.run = window.run();
    this.gates = gates;
    gates.reserve(window.width());
    offsets = new int[order.processes()];
    processes = new int[(int) window.width()];
    for (int process = 0, place = 0; process < offsets.length; process++) {
      offsets[process] = order.first(process) + window.lower()[process] - place;
      for (int count = window.width(process); count > 0; count--) {
        processes[place++] = process;
      }
    }
    literals = new int[processes.length];
    firstNeed = new int[processes.length];
    pasts = new int[processes.length][];
  }

  int reached(int process, int state) {
    if (state <= window.lower()[process] || state > window.upper()[process]) {
      return state <= window.lower()[process] ? Gates.TRUE : Gates.FALSE;
    }
    return literalAt(placeOf(process, state));
  }

  private int placeOf(int process, int state) {
    return order.first(process) + state - 1 - offsets[process];
  }

  private int literalAt(int place) {
    if (literals[place] == 0) {
      literals[place] = gates.fresh();
      places.put(literals[place], place);
    }
    return literals[place];
  }

  /** The process of the literal's event, or -1 for another literal. */
  int processOf(int literal) {
    int place = places.getOrDefault(literal & ~1, NONE);
    return place == NONE ? NONE : processes[place];
  }

  /** Whether the literals ask for an event, and against it or an earlier one of its process. */
  boolean clash(IntList together) {
    for (int one = 0; one < together.size(); one++) {
      int present = places.getOrDefault(together.getInt(one), NONE);
      for (int other = 0; other < together.size() && present != NONE; other++) {
        int absent = places.getOrDefault(together.getInt(other) ^ 1, NONE);
        if (absent != NONE && absent <= present && processes[absent] == processes[present]) {
          return true;
        }
      }
    }
    return false;
  }

  private int has(int event) {
    int process = order.processOf(event);
    return reached(process, event - order.first(process) + 1);
  }

  int inFlight(int message) {
    int receive = run.receive(message);
    return gates.and(has(run.send(message)), receive == Run.LOST ? Gates.TRUE : has(receive) ^ 1);
  }

  /** The events that a solution has. */
  int[] in(BitSet trueVariables) {
    return IntStream.range(0, literals.length)
        .filter(it -> literals[it] != 0 && trueVariables.get(literals[it] >> 1))
        .map(it -> it + offsets[processes[it]])
        .toArray();
  }

  /** Call it last. An implication that it missed would only let more solutions in. */
  void addOrder() {
    Arrays.fill(firstNeed, NONE);
    for (int place = 0; place < processes.length; place++) {
      listNeeds(place);
    }
    int[] untried = firstNeed.clone();
    var path = new IntArrayList();
    for (int root = 0; root < processes.length; root++) {
      if (literals[root] != 0 && pasts[root] == null) {
        path.push(root);
      }
      while (!path.isEmpty()) {
        int place = path.topInt();
        int need = untried[place];
        if (need == NONE) {
          settle(path.popInt());
        } else {
          untried[place] = nextNeed.getInt(need);
          if (pasts[needed.getInt(need)] == null) {
            path.push(needed.getInt(need));
          }
        }
      }
    }
  }

  private void listNeeds(int place) {
    int process = processes[place];
    int event = place + offsets[process];
    addNeed(place, process, event - order.first(process));
    if (event >= run.events()) {
      return;
    }
    for (int slot = run.firstReceipts()[event]; slot < run.firstReceipts()[event + 1]; slot++) {
      int send = run.sendsReceived()[slot];
      int sender = run.processOf(send);
      addNeed(place, sender, send - order.first(sender) + 1);
    }
    int ticks = order.tickProcess();
    if (window.width(ticks) > 0) {
      addNeed(place, ticks, order.lastTickBefore(event));
      int after = order.firstTickAfter(event);
      if (after <= window.upper()[ticks]) {
        addNeed(placeOf(ticks, after), process, event - order.first(process) + 1);
      }
    }
  }

  /** The event at this place needs the one that leads to this state. */
  private void addNeed(int place, int process, int state) {
    if (state > window.lower()[process]) {
      nextNeed.add(firstNeed[place]);
      firstNeed[place] = needed.size();
      needed.add(placeOf(process, state));
    }
  }

  /** All that it needs is settled. */
  private void settle(int place) {
    int[] past = IntArrays.EMPTY_ARRAY;
    for (int need = firstNeed[place]; need != NONE; need = nextNeed.getInt(need)) {
      past = latestOfEachProcess(past, pasts[needed.getInt(need)]);
    }
    if (literals[place] != 0 || past.length > FEW_NEEDS) {
      for (int earlier : past) {
        gates.clause(literalAt(place) ^ 1, literals[earlier]);
      }
      past = new int[] {place};
    }
    pasts[place] = past;
  }

  /** All three are ascending. */
  private int[] latestOfEachProcess(int[] some, int[] more) {
    if (some.length == 0 || more.length == 0) {
      return some.length == 0 ? more : some;
    }
    int[] latest = new int[some.length + more.length];
    int size = 0;
    for (int one = 0, other = 0; one + other < latest.length; ) {
      boolean isOfSome = other == more.length || one < some.length && some[one] < more[other];
      int place = isOfSome ? some[one++] : more[other++];
      size -= size > 0 && processes[latest[size - 1]] == processes[place] ? 1 : 0;
      latest[size++] = place;
    }
    return size == latest.length ? latest : Arrays.copyOf(latest, size);
  }
}
