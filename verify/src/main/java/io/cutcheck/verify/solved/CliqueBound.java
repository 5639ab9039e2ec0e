package io.cutcheck.verify.solved;

import io.cutcheck.maxsat.Exclusions;
import io.cutcheck.maxsat.Instance;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.solved.Rises.Rise;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Refutes a condition in a window with no clauses, where that is easy. Of each {@link Rise} of a
 * compared sum, the first case that has the cut counts. So two cases never both count if they are
 * of one rise, or if one is over before the other begins. Cliques of such cases bound the sum.
 */
final class CliqueBound {
  private static final int MOST_CASES = 8192;

  private final CaseOrder order;
  private final Meter meter;

  CliqueBound(HappenedBefore order, Meter meter) {
    this.order = new CaseOrder(order, meter);
    this.meter = meter;
  }

  /** True only if the condition is false at each cut of the window to which it has been moved. */
  boolean refutes(SlidingTerm condition, CutInterval window) {
    meter.charge(2);
    if (!condition.isOpen()) {
      return condition.max == 0;
    } else if (condition instanceof SlidingTerm.OfConditions it) {
      for (int slot = it.nextOpen(0); slot >= 0; slot = it.nextOpen(slot + 1)) {
        if (refutes(it.operands[slot], window) != it.greatest) {
          return !it.greatest;
        }
      }
      return it.greatest;
    } else if (condition instanceof SlidingTerm.Compared it) {
      try {
        long level = it.reached ? it.bound : Math.subtractExact(1, it.bound);
        SlidingTerm sum = it.operands[0];
        return weighLess(
            Rises.of(sum, it.reached, window.run(), meter),
            Math.subtractExact(level, sum.worst(it.reached)),
            window);
      } catch (Rises.TooMany | ArithmeticException _) {
        return false;
      }
    }
    return false;
  }

  private boolean weighLess(List<Rise> rises, long wanted, CutInterval window) {
    List<StateRanges> cases = new ArrayList<>();
    var weights = new LongArrayList();
    long total = 0;
    for (Rise rise : rises) {
      total = Math.addExact(total, rise.cases().isEmpty() ? 0 : rise.weight());
      cases.addAll(rise.cases());
      while (weights.size() < cases.size()) {
        weights.add(rise.weight());
      }
    }
    if (total < wanted || cases.size() > MOST_CASES) {
      return total < wanted;
    }
    long[][] excluded = order.endedBefore(cases, window);
    long[] impossible = Bits.forSize(cases.size());
    int first = 0;
    for (Rise rise : rises) {
      for (int place = first; place < first + rise.cases().size(); place++) {
        Bits.put(impossible, place, Bits.has(excluded[place], place));
        Bits.addRange(excluded[place], first, place);
      }
      first += rise.cases().size();
    }
    int[] literals = new int[cases.size()];
    Arrays.setAll(literals, at -> 2 * at);
    var objective = new Instance.Weighted(literals, weights.toLongArray());
    var instance = new Instance(literals.length, List.of(), List.of(), objective);
    var replay = new BoundReplay(instance, new Exclusions(excluded, impossible), meter);
    WindowCheck.solve(instance, replay, wanted, WindowCheck.FIRST_EFFORT, meter);
    return replay.excludes(wanted);
  }
}
