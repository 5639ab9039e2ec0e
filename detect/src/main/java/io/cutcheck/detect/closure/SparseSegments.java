package io.cutcheck.detect.closure;

import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.RankedBitSet;
import io.cutcheck.trace.Events;

/**
 * Picks {@link Segments} for each change of a sum, rather than for each message. That suits one
 * counter that follows another, where each rise is paid for by a fall that is one or two messages
 * back.
 *
 * <p>Each is a single event: one that weighs anything, or a <em>relay</em>, which passes news of a
 * fall on to a process where the sum rises. Paths through other events are lost, so the network may
 * allow more cuts than the order does: its flow bounds the sum, but its heaviest cut need not be a
 * witness. Cost: two passes over the messages within two steps of a rise.
 */
final class SparseSegments {
  private static final int RECENT_EVENTS = 2;

  private final EventBox box;
  private final Events events;
  private final Edges needs;
  private final WeightedSum sum;
  private final Segments segments;
  private final RankedBitSet chosen;
  private final RankedBitSet falls;
  private final RankedBitSet sendsToRises;

  private SparseSegments(EventOrder order, WeightedSum sum, boolean recentOnly) {
    this.sum = sum;
    box = new EventBox(order, order.least(), order.greatest());
    events = order.events();
    needs = order.needs();
    segments = new Segments(box, sum.changes() + sum.changes() / 2);
    segments.memory = recentOnly ? RECENT_EVENTS : Integer.MAX_VALUE;
    chosen = new RankedBitSet(events.count());
    falls = new RankedBitSet(events.count());
    sendsToRises = new RankedBitSet(events.count());
  }

  /**
   * With {@code recentOnly}, it follows only what was just received, and costs only the changes.
   */
  static Segments of(EventOrder order, WeightedSum sum, boolean recentOnly) {
    SparseSegments choice = new SparseSegments(order, sum, recentOnly);
    int processes = order.events().processCount();
    for (int process = 0; process < processes; process++) {
      choice.markChanges(process, recentOnly);
    }
    RankedBitSet.Numbering fallOf = choice.falls.numbering();
    for (int process = 0; process < processes; process++) {
      if (!recentOnly && !choice.segments.deaf.get(process)) {
        choice.markRelays(process, fallOf);
      }
      choice.addSegments(process);
    }
    return choice.segments;
  }

  private void markChanges(int process, boolean recentOnly) {
    StepFunction part = sum.part(process);
    boolean rises = false;
    for (int step = 1; step < part.size(); step++) {
      int event = events.event(process, part.start(step));
      chosen.add(event);
      if (part.value(step) > part.value(step - 1)) {
        rises = true;
        if (recentOnly) {
          markSends(Math.max(0, event + 1 - RECENT_EVENTS), event + 1, chosen);
        }
      } else {
        falls.add(event);
      }
    }
    segments.deaf.set(process, !rises && part.size() > 1);
    if (rises && !recentOnly) {
      markSends(box.from[process], box.to[process], sendsToRises);
    }
  }

  /** Adds the events that these need. */
  private void markSends(int from, int to, RankedBitSet sends) {
    for (int edge = needs.first(from), end = needs.first(to); edge < end; edge++) {
      sends.add(needs.target(edge));
    }
  }

  private void markRelays(int process, RankedBitSet.Numbering fallOf) {
    int[] heard = new int[box.from.length]; // the number of each sender's last known fall
    for (int sender = 0; sender < heard.length; sender++) {
      heard[sender] = box.from[sender] == 0 ? -1 : fallOf.floor(box.from[sender] - 1);
    }
    int edge = needs.first(box.from[process]);
    int send = sendsToRises.next(box.from[process]);
    for (; send < box.to[process]; send = sendsToRises.next(send + 1)) {
      for (int end = needs.first(send + 1); edge < end; edge++) {
        int sender = events.processOf(needs.target(edge));
        int fall = fallOf.floor(needs.target(edge));
        if (fall > heard[sender]) {
          heard[sender] = fall;
          chosen.add(send);
        }
      }
    }
  }

  private void addSegments(int process) {
    StepFunction part = sum.part(process);
    int first = events.first(process);
    int step = part.stepAt(box.from[process] - first);
    int end = box.to[process];
    for (int event = chosen.next(box.from[process]); event < end; event = chosen.next(event + 1)) {
      long before = part.value(step);
      step += part.end(step) == event - first + 1 ? 1 : 0;
      segments.add(event, event, part.value(step) - before);
    }
    segments.first[process + 1] = segments.count;
  }
}
