package io.cutcheck.detect.closure;

import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.RankedBitSet;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Which falls of a sum pay for which of its rises. Each payment has a path of edges from the rise
 * back to the fall, so together they are a flow. The sum's <em>changes</em> in a box are numbered
 * from 1, in the order of their events.
 */
final class Payments {
  /** No change, no payment, or the empty path. */
  static final int NONE = 0;

  // By change: its event, its weight less what it has paid or been paid, and its last payment.
  private final int[] eventOf;
  private final long[] left;
  private final int[] lastPayment;
  private final RankedBitSet.Numbering numbering;
  private int changes;

  /** By change: itself if it can still pay, and otherwise an earlier one, as in union-find. */
  private final int[] earlier;

  // By payment. Those of one fall are a linked list.
  private final IntArrayList rises = IntArrayList.of(NONE);
  private final IntArrayList falls = IntArrayList.of(NONE);
  private final IntArrayList paths = IntArrayList.of(NONE);
  private final IntArrayList previous = IntArrayList.of(NONE);
  private final LongArrayList amounts = LongArrayList.of(0);

  /** A path is a place in this, which has the rest of the path and then the ends of one edge. */
  private final IntArrayList edges = IntArrayList.of(NONE);

  Payments(EventBox box, WeightedSum sum) {
    Events events = box.order.events();
    eventOf = new int[Math.min(sum.changes(), box.size) + 1];
    left = new long[eventOf.length];
    earlier = new int[eventOf.length];
    lastPayment = new int[eventOf.length];
    eventOf[NONE] = -1;
    RankedBitSet changing = new RankedBitSet(events.count());
    for (int process = 0; process < box.from.length; process++) {
      StepFunction part = sum.part(process);
      int first = events.first(process);
      int last = part.stepAt(box.to[process] - first);
      for (int step = part.stepAt(box.from[process] - first) + 1; step <= last; step++) {
        eventOf[++changes] = first + part.start(step) - 1;
        changing.add(eventOf[changes]);
        left[changes] = part.value(step) - part.value(step - 1);
        earlier[changes] = left[changes] < 0 ? changes : earlier[changes - 1];
      }
    }
    numbering = changing.numbering();
    List.of(rises, falls, paths, previous).forEach(list -> list.ensureCapacity(changes));
    amounts.ensureCapacity(changes);
    edges.ensureCapacity(3 * changes);
  }

  /** The rises, or with the sign -1 the falls, that have something left. */
  int[] unsettled(int sign) {
    int[] found = new int[changes + 1];
    int count = 0;
    for (int change = 1; change <= changes; change++) {
      found[count] = change;
      count += Long.signum(left[change]) == sign ? 1 : 0;
    }
    return Arrays.copyOf(found, count);
  }

  int eventOf(int change) {
    return eventOf[change];
  }

  /** What a rise is still owed, or a fall can still pay. */
  long left(int change) {
    return Math.abs(left[change]);
  }

  /** Whether the change is a fall that has just what the rise is owed. */
  boolean cancels(int change, int rise) {
    return left[change] == -left[rise];
  }

  /** The last change up to this event, on whatever process. */
  int changeUpTo(int event) {
    return numbering.floor(event) + 1;
  }

  /** The last fall up to this change that can still pay, on whatever process. */
  int solventUpTo(int change) {
    int fall = change;
    while (earlier[fall] != fall) {
      earlier[fall] = earlier[earlier[fall]];
      fall = earlier[fall];
    }
    return fall;
  }

  /** The path with one more edge. */
  int extended(int path, int from, int to) {
    edges.add(path);
    edges.add(from);
    edges.add(to);
    return edges.size() - 3;
  }

  void pay(int rise, int fall, long amount, int path) {
    left[rise] -= amount;
    left[fall] += amount;
    earlier[fall] = left[fall] == 0 ? fall - 1 : fall;
    previous.add(lastPayment[fall]);
    lastPayment[fall] = rises.size();
    rises.add(rise);
    falls.add(fall);
    paths.add(path);
    amounts.add(amount);
  }

  /** Takes a part of a payment back. Its fall must pay that to another rise next. */
  void revoke(int payment, long amount) {
    amounts.elements()[payment] -= amount;
    left[riseOf(payment)] += amount;
    left[fallOf(payment)] -= amount;
  }

  int lastOf(int fall) {
    return lastPayment[fall];
  }

  /** The payment that the same fall made before this one. */
  int before(int payment) {
    return previous.getInt(payment);
  }

  int riseOf(int payment) {
    return rises.getInt(payment);
  }

  int fallOf(int payment) {
    return falls.getInt(payment);
  }

  long amountOf(int payment) {
    return amounts.getLong(payment);
  }

  Flow flow() {
    long[] carried = new long[edges.size() / 3 + 1];
    for (int payment = 1; payment < paths.size(); payment++) {
      carried[(paths.getInt(payment) + 2) / 3] += amounts.getLong(payment);
    }
    int arcs = 0;
    for (int edge = carried.length - 1; edge > 0; edge--) {
      carried[(edges.getInt(3 * edge - 2) + 2) / 3] += carried[edge];
      arcs += Long.signum(carried[edge]);
    }
    Flow flow = new Flow(new int[arcs], new int[arcs], new long[arcs]);
    for (int edge = 1, arc = 0; arc < arcs; edge++) {
      flow.from()[arc] = edges.getInt(3 * edge - 1);
      flow.to()[arc] = edges.getInt(3 * edge);
      flow.amounts()[arc] = carried[edge];
      arc += Long.signum(carried[edge]);
    }
    return flow;
  }
}
