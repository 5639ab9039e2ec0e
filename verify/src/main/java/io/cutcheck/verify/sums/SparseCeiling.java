package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;

/**
 * The total of each process's best allowed state, where few of the open events have a weight. That
 * is so for one key of many, whose flow may span the whole run. The cost follows the weights.
 */
final class SparseCeiling {
  /** About what one weight costs, where an event of a plain pass costs 2. */
  private static final int STEPS_PER_WEIGHT = 24;

  private final CutInterval cuts;
  private final HappenedBefore order;
  private final Int2LongOpenHashMap weights = new Int2LongOpenHashMap();

  /** The weight of the least cut. */
  private long base;

  SparseCeiling(GroundTerm sum, CutInterval cuts) {
    this.cuts = cuts;
    this.order = cuts.order();
    base = Inequality.constantOf(sum);
    for (Part part : Inequality.partsOf(sum)) {
      Local local = (Local) part.term();
      int process = local.process();
      int piece = local.pieceAt(cuts.lower()[process]);
      base = Math.addExact(base, Math.multiplyExact(part.factor(), local.values()[piece]));
      for (; local.end(piece) <= cuts.upper()[process]; piece++) {
        long change = Math.subtractExact(local.values()[piece + 1], local.values()[piece]);
        add(order.first(process) + local.end(piece) - 1, Math.multiplyExact(part.factor(), change));
      }
    }
  }

  void add(int event, long amount) {
    if (order.isIn(event, cuts.lower())) {
      base = Math.addExact(base, amount);
    } else if (order.isIn(event, cuts.upper())) {
      weights.put(event, Math.addExact(weights.get(event), amount));
    }
  }

  /** A process's least state is taken to be allowed. */
  long value(ConjunctSlice slice, Meter meter) {
    meter.charge((long) STEPS_PER_WEIGHT * weights.size());
    int[] events = weights.keySet().toIntArray();
    Arrays.sort(events);
    long ceiling = base;
    for (int at = 0; at < events.length; ) {
      int process = order.processOf(events[at]);
      GroundTerm guard = slice.guard(process);
      int end = order.first(process) + cuts.upper()[process];
      long best = 0;
      for (long total = 0; at < events.length && events[at] < end; at++) {
        total = Math.addExact(total, weights.get(events[at]));
        int next = at + 1 < events.length ? Math.min(end, events[at + 1]) : end;
        int lastState = next - order.first(process);
        if (total > best && allowsSome(guard, order.number(events[at]), lastState)) {
          best = total;
        }
      }
      ceiling = Math.addExact(ceiling, best);
    }
    return ceiling;
  }

  /** Of two neighbouring pieces of a guard, one is taken to be true. */
  private static boolean allowsSome(GroundTerm guard, int firstState, int lastState) {
    return !(guard instanceof Local local)
        || local.isTrueAt(firstState)
        || local.end(local.pieceAt(firstState)) <= lastState;
  }
}
