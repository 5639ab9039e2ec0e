package io.cutcheck.detect.closure;

import static io.cutcheck.detect.closure.Payments.NONE;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.RadixSort;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/**
 * A flow that needs no network. Where one counter follows another, or a token is passed on, a rise
 * of the sum is mostly paid for by the fall that has caused it. So each rise first looks along its
 * <em>trail</em>: the last message that its process has received, the last that the sender had, and
 * so on. The few that are left search for augmenting paths, breadth first, on the order itself.
 *
 * <p>Cost: a few hops for each rise, and at most two passes for the searches.
 */
final class CausalFlow {
  private static final int MOST_HOPS = 4;
  private static final int VISITS_PER_EVENT = 2;
  private static final int FEW_VISITS = 32;
  private static final int MANY_VISITS = 1 << 10;
  private static final int STEPS_PER_HOP = 8;

  /** A rise looks at so many receipts for its own amount, and a match pays for so many looks. */
  private static final int MOST_LOOKS = 256;

  /** Small amounts are often equal by chance. */
  private static final int AMOUNT_PER_LOOK = 4;

  private final EventBox box;
  private final Events events;
  private final Payments payments;
  private final Meter meter;

  // One search: each event, the place of that before it, and the event whose edge led there, or the
  // complement of the payment, which is none for a step along a process.
  private final IntArrayList reached = new IntArrayList();
  private final IntArrayList parents = new IntArrayList();
  private final IntArrayList ways = new IntArrayList();
  private final BitSet isReached;
  private long visitsLeft;

  /** The falls that could still pay when that was first asked, of which so many now can't. */
  private int[] byAge;

  private int spent;

  private CausalFlow(EventBox box, WeightedSum sum, Meter meter) {
    this.box = box;
    this.events = box.order.events();
    this.payments = new Payments(box, sum);
    this.meter = meter;
    // A few long searches take most of the visits, and a short box may have them all.
    this.visitsLeft =
        MANY_VISITS + Math.max((long) VISITS_PER_EVENT * box.size, box.order.openCount() / 2);
    this.isReached = new BitSet();
    isReached.set(events.count()); // or clearing a bit would look for the last that is set
  }

  /** A flow by which no cut of the box gains so much over the least, if one is found. */
  static Optional<Flow> below(long gain, EventBox box, WeightedSum sum, Meter meter) {
    CausalFlow flow = new CausalFlow(box, sum, meter);
    flow.matchAmounts();
    flow.followTrails();
    return flow.leavesUnpaidLessThan(gain) ? Optional.of(flow.payments.flow()) : Optional.empty();
  }

  /**
   * An amount that was sent mostly turns up whole at its receiver, if only after many other
   * receipts. Taking that very fall spares the searches that would undo a nearer one.
   */
  private void matchAmounts() {
    Edges receipts = Edges.toSends(box.order.trace().messages());
    long looksLeft = MANY_VISITS;
    for (int rise : payments.unsettled(1)) {
      int event = payments.eventOf(rise);
      int end = receipts.first(event + 1);
      looksLeft += 2;
      int first =
          Math.max(
              end
                  - (int)
                      Math.min(
                          looksLeft > 0 ? MOST_LOOKS : 0, payments.left(rise) / AMOUNT_PER_LOOK),
              receipts.first(box.from[events.processOf(event)]));
      int edge = end;
      while (edge > first && payments.left(rise) > 0) {
        int send = receipts.target(--edge);
        int change = payments.changeUpTo(send);
        if (payments.eventOf(change) == send && payments.cancels(change, rise)) {
          payments.pay(
              rise,
              change,
              payments.left(rise),
              payments.extended(NONE, receipts.source(edge, event), send));
          looksLeft += MOST_LOOKS;
        }
      }
      looksLeft -= end - edge;
      meter.charge(2L * (end - edge));
    }
  }

  /** All rises take one hop at a time, so the nearest gets a fall, and their reads overlap. */
  private void followTrails() {
    Edges receipts = Edges.toSends(box.order.trace().messages());
    int[] rises = payments.unsettled(1);
    int[] ends = Arrays.stream(rises).map(payments::eventOf).toArray();
    int[] paths = new int[rises.length];
    int[] edges = new int[rises.length];
    for (int hops = 0, size = rises.length; hops <= MOST_HOPS; hops++) {
      meter.charge((long) STEPS_PER_HOP * size);
      for (int at = 0; at < size && hops > 0; at++) {
        edges[at] = receipts.target(edges[at]);
      }
      for (int at = 0; at < size && hops > 0; at++) {
        paths[at] = payments.extended(paths[at], ends[at], edges[at]);
        ends[at] = edges[at];
      }
      for (int at = 0; at < size; at++) {
        edges[at] = receipts.first(ends[at] + 1) - 1;
      }
      int kept = 0;
      for (int at = 0; at < size; at++) {
        int first = box.from[events.processOf(ends[at])];
        int receipt = edges[at] < receipts.first(first) ? -1 : receipts.source(edges[at], ends[at]);
        collect(rises[at], Math.max(first, receipt), ends[at], paths[at]);
        if (receipt >= 0 && payments.left(rises[at]) > 0) {
          rises[kept] = rises[at];
          paths[kept] = paths[at];
          edges[kept] = edges[at];
          ends[kept++] = receipt;
        }
      }
      size = kept;
    }
  }

  /** Takes from the falls between two events, the latest first, as more rises reach the others. */
  private void collect(int rise, int earliest, int latest, int path) {
    int fall = payments.solventUpTo(payments.changeUpTo(latest));
    while (payments.eventOf(fall) >= earliest) {
      payments.pay(rise, fall, Math.min(payments.left(rise), payments.left(fall)), path);
      fall = payments.left(rise) > 0 ? payments.solventUpTo(fall) : NONE;
    }
  }

  private boolean leavesUnpaidLessThan(long gain) {
    int[] ranks = box.order.ranks();
    long unpaid = 0;
    for (int rise : sortedBy(payments.unsettled(1), event -> ranks[event])) {
      boolean found = unpaid < gain;
      while (found && payments.left(rise) > 0) {
        int most = unpaid + payments.left(rise) < gain ? MANY_VISITS : Integer.MAX_VALUE;
        found = search(rise, FEW_VISITS) || takeOldest(rise) || search(rise, most);
      }
      unpaid += payments.left(rise);
    }
    return unpaid < gain;
  }

  private int[] sortedBy(int[] changes, IntUnaryOperator timeOfEvent) {
    long[] pairs = new long[changes.length];
    Arrays.setAll(
        pairs,
        at ->
            (long) timeOfEvent.applyAsInt(payments.eventOf(changes[at])) << Integer.SIZE
                | changes[at]);
    return RadixSort.lowHalvesByHigh(pairs, events.count());
  }

  /** A fall that is too old for a search is before the rise by the timeline, and needs no path. */
  private boolean takeOldest(int rise) {
    if (!box.order.isWholeRun()) {
      return false; // the checker follows a slice's edges only one at a time
    }
    Timeline timeline = box.order.timeline();
    if (byAge == null) {
      byAge = sortedBy(payments.unsettled(-1), timeline::until);
    }
    while (spent < byAge.length && payments.left(byAge[spent]) == 0) {
      spent++;
    }
    int event = payments.eventOf(rise);
    if (spent == byAge.length
        || timeline.until(payments.eventOf(byAge[spent])) >= timeline.since(event)) {
      return false;
    }
    int oldest = payments.eventOf(byAge[spent]);
    collect(rise, oldest, oldest, payments.extended(NONE, event, oldest));
    return true;
  }

  private boolean search(int rise, int mostVisits) {
    reached.forEach(isReached::clear);
    reached.clear();
    parents.clear();
    ways.clear();
    reach(payments.eventOf(rise), -1, ~NONE);
    for (int place = 0; place < Math.min(reached.size(), mostVisits) && visitsLeft > 0; place++) {
      int event = reached.getInt(place);
      int first = box.from[events.processOf(event)];
      int fall = payments.solventUpTo(payments.changeUpTo(event));
      if (payments.eventOf(fall) >= first) {
        augment(rise, place, fall);
        return true;
      }
      if (event >= first) {
        expand(place, first);
      }
    }
    return false;
  }

  /** Goes back to the last event that needs others, and on to the rises that were paid since. */
  private void expand(int place, int first) {
    Edges needs = box.order.needs();
    int event = reached.getInt(place);
    int end = needs.first(event + 1);
    int receipt = end == needs.first(first) ? first : needs.source(end - 1, event);
    for (int edge = needs.first(receipt); edge < end; edge++) {
      reach(needs.target(edge), place, receipt);
    }
    for (int change = payments.changeUpTo(event); payments.eventOf(change) >= receipt; change--) {
      visitsLeft--;
      for (int paid = payments.lastOf(change); paid != NONE; paid = payments.before(paid)) {
        if (payments.amountOf(paid) > 0) {
          reach(payments.eventOf(payments.riseOf(paid)), place, ~paid);
        }
      }
    }
    if (receipt > first) {
      reach(receipt - 1, place, ~NONE);
    }
  }

  private void reach(int event, int parent, int way) {
    meter.charge(STEPS_PER_HOP);
    visitsLeft--;
    if (!isReached.get(event)) {
      isReached.set(event);
      reached.add(event);
      parents.add(parent);
      ways.add(way);
    }
  }

  /** Each rise on the way hands its fall to the one before, and the last gets the solvent one. */
  private void augment(int rise, int last, int solvent) {
    long amount = Math.min(payments.left(rise), payments.left(solvent));
    for (int place = last; place > 0; place = parents.getInt(place)) {
      if (~ways.getInt(place) > NONE) {
        amount = Math.min(amount, payments.amountOf(~ways.getInt(place)));
      }
    }
    int fall = solvent;
    int path = NONE;
    for (int place = last; place > 0; place = parents.getInt(place)) {
      int way = ways.getInt(place);
      if (way >= 0) {
        path = payments.extended(path, way, reached.getInt(place));
      } else if (~way > NONE) {
        payments.revoke(~way, amount);
        payments.pay(payments.riseOf(~way), fall, amount, path);
        fall = payments.fallOf(~way);
        path = NONE;
      }
    }
    payments.pay(rise, fall, amount, path);
  }
}
