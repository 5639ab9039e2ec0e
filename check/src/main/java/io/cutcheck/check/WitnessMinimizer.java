package io.cutcheck.check;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.TickedOrder;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.limits.CheckerLimitReached;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Shrinks a witness until each of its last events is a <em>tipping event</em>: without it, the
 * predicate is false. A last event is one that no other in the cut follows.
 *
 * <p>It tries the last events from the latest down. One that tips is kept. Where one can go, so can
 * usually many more, so it gallops down the run's topological order, keeping only the past of the
 * kept events. This is the progression algorithm of Marques-Silva, Janota and Belov (CAV 2013). A
 * predicate need not be monotone, so passes repeat until one changes nothing. A witness that is
 * minimal already costs one evaluation for each of its last events.
 */
final class WitnessMinimizer {
  /**
   * A cut at which the predicate is true.
   *
   * @param tipping those of its last events that are known to tip it, the latest first. These are
   *     all of them, unless the steps ran out
   */
  record Witness(int[] cut, List<Integer> tipping) {}

  /** One tipping event is enough for a reason, so the others get fewer steps. */
  private static final long STEPS_ONCE_TIPPED = 8_000_000;

  private final Trace trace;
  private final Events events;
  private final int[] ranks;
  private final int processes;
  private final Predicate<int[]> predicate;
  private final Meter meter;
  private final BitSet keptProcesses = new BitSet();

  /** Always true. Under a bound on skew it has one more entry: the ticks that its events need. */
  private int[] cut;

  /** Ranks are dense and the cut may be sparse, so the search often meets one cut again. */
  private int[] latestFalse;

  /** The trace has ticks if there is a bound on skew. The predicate is given cuts without them. */
  WitnessMinimizer(Trace trace, Predicate<int[]> predicate, Meter meter) {
    this.trace = trace;
    this.events = trace.events();
    this.ranks = trace.ranks();
    this.processes = trace.processNames().size();
    this.predicate = predicate;
    this.meter = meter;
  }

  Witness minimize(int[] witness) {
    var best = new Witness(witness, List.of());
    cut = withNeededTicks(witness);
    var tipping = new IntArrayList();
    try {
      do {
        keptProcesses.clear();
        tipping.clear();
        for (int event; (event = latestUnkeptLastEvent()) >= 0; ) {
          if (shrinkFrom(event)) {
            tipping.clear();
          } else {
            keptProcesses.set(events.processOf(event));
            tipping.add(event);
            best = new Witness(Arrays.copyOf(cut, processes), List.copyOf(tipping));
            meter.allowOnly(STEPS_ONCE_TIPPED);
          }
        }
      } while (tipping.size() < keptProcesses.cardinality());
    } catch (OutOfSteps | CheckerLimitReached | ArithmeticException _) {
      if (!best.tipping.isEmpty()) {
        return best;
      }
    }
    return new Witness(Arrays.copyOf(cut, processes), List.copyOf(tipping));
  }

  /** Or -1. */
  private int latestUnkeptLastEvent() {
    meter.charge(2L * processes);
    int latest = -1;
    for (int process = 0; process < processes; process++) {
      if (cut[process] > 0 && !keptProcesses.get(process)) {
        int event = events.event(process, cut[process]);
        if ((latest < 0 || ranks[event] > ranks[latest]) && !isFollowed(event)) {
          latest = event;
        }
      }
    }
    return latest;
  }

  private boolean isFollowed(int event) {
    Messages messages = trace.messages();
    for (int sent = messages.firstSent(event); sent < messages.firstSent(event + 1); sent++) {
      int receive = messages.receiveEvent(sent);
      if (receive != Messages.LOST && events.isIn(receive, cut)) {
        return true;
      }
    }
    return trace.ticked().filter(it -> it.ticks().firstAfter(event) <= cut[processes]).isPresent();
  }

  /** Takes away a last event, and as many before it as can go. False if it must stay. */
  private boolean shrinkFrom(int event) {
    int[] without = cut.clone();
    without[events.processOf(event)]--;
    if (!shrinkTo(without)) {
      return false;
    }
    LeastValueSearch.upTo(
        ranks[event],
        distance ->
            Optional.of(distance)
                .filter(_ -> distance > 0 && !shrinkTo(below(ranks[event] - (int) distance))));
    return true;
  }

  /** False if the predicate is false there. */
  private boolean shrinkTo(int[] candidate) {
    int[] smaller = withNeededTicks(candidate);
    if (Arrays.equals(smaller, latestFalse)
        || !Arrays.equals(smaller, cut) && !predicate.test(Arrays.copyOf(smaller, processes))) {
      latestFalse = smaller;
      return false;
    }
    cut = smaller;
    return true;
  }

  /** The cut's events below a rank, and the past of the kept ones. */
  private int[] below(int rank) {
    int[] smaller = new int[cut.length];
    Arrays.setAll(smaller, process -> Math.min(cut[process], countBelow(process, rank)));
    meter.charge(8L * processes);
    addPastOfKept(smaller);
    return smaller;
  }

  private int countBelow(int process, int rank) {
    int first = events.first(process);
    int found = Arrays.binarySearch(ranks, first, events.first(process + 1), rank);
    return (found < 0 ? -found - 1 : found) - first;
  }

  private void addPastOfKept(int[] consistent) {
    int[] firstNeed =
        trace.ticked().map(TickedOrder::firstNeed).orElse(trace.messages().firstReceipts());
    int[] needs = trace.ticked().map(TickedOrder::needs).orElse(trace.messages().sendsReceived());
    var wanted = new IntArrayList();
    keptProcesses.stream().forEach(process -> wanted.add(events.event(process, cut[process])));
    while (!wanted.isEmpty()) {
      int event = wanted.popInt();
      int process = events.processOf(event);
      int from = events.first(process) + consistent[process];
      if (from <= event) {
        consistent[process] += event + 1 - from;
        wanted.addElements(
            wanted.size(), needs, firstNeed[from], firstNeed[event + 1] - firstNeed[from]);
        meter.charge(2L * (event + 1 - from));
      }
    }
  }

  /** The order has each tick just before the events whose past ends with it. */
  private int[] withNeededTicks(int[] real) {
    int[] whole = Arrays.copyOf(real, events.processCount());
    if (whole.length > processes) {
      int latest = 0;
      for (int process = 0; process < processes; process++) {
        latest =
            real[process] == 0
                ? latest
                : Math.max(latest, ranks[events.event(process, real[process])]);
      }
      whole[processes] = countBelow(processes, latest);
    }
    return whole;
  }
}
