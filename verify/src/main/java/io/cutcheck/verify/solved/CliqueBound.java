package io.cutcheck.verify.solved;

import io.cutcheck.maxsat.Exclusions;
import io.cutcheck.maxsat.Instance;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.solved.Rises.Rise;
import java.util.ArrayList;
import java.util.List;

/**
 * Refutes a condition in a window with no clauses, where that is easy. Of each {@link Rise} of a
 * compared sum, the first case that has the cut counts. So two cases never both count if they are
 * of one rise, if one is over before the other begins, or if they ask one process for different
 * states. Cliques of such cases bound the sum.
 */
final class CliqueBound {
  private static final int MOST_CASES = 8192;
  private static final int FEW_CASES = 8;
  private static final double WORTHWHILE_SHARE = 0.9;

  private final CaseOrder order;
  private final Meter meter;
  private final Backoff byRare = new Backoff();
  private long casesCovered;

  CliqueBound(HappenedBefore order, Meter meter) {
    this.order = new CaseOrder(order, meter);
    this.meter = meter;
  }

  /** How many cases it has tried to cover so far. */
  long casesCovered() {
    return casesCovered;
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

  /**
   * A rise with many cases nearly always needs a clique of its own. That is tried first, if it
   * saves much.
   */
  private boolean weighLess(List<Rise> rises, long wanted, CutInterval window) {
    List<Rise> rare = new ArrayList<>(rises.size());
    long left = wanted;
    for (Rise rise : rises) {
      if (rise.cases().length > FEW_CASES) {
        left = Math.subtractExact(left, rise.weight());
      } else {
        rare.add(rise);
      }
    }
    boolean savesMuch =
        left > 0 && left < wanted && caseCount(rare) < caseCount(rises) * WORTHWHILE_SHARE;
    return savesMuch && byRare.isDue() && byRare.record(areCovered(rare, left, window))
        || areCovered(rises, wanted, window);
  }

  private static int caseCount(List<Rise> rises) {
    int count = 0;
    for (Rise rise : rises) {
      count = Math.addExact(count, rise.cases().length);
    }
    return count;
  }

  private boolean areCovered(List<Rise> rises, long wanted, CutInterval window) {
    long total = 0;
    for (Rise rise : rises) {
      total = Math.addExact(total, rise.cases().length == 0 ? 0 : rise.weight());
    }
    int count = caseCount(rises);
    if (total < wanted || count > MOST_CASES) {
      return total < wanted;
    }
    casesCovered += count;
    var cases = new StateRanges[count];
    long[] weights = new long[count];
    int[] firstOfRise = new int[count];
    int first = 0;
    for (Rise rise : rises) {
      for (int at = 0; at < rise.cases().length; at++) {
        cases[first + at] = rise.cases()[at];
        weights[first + at] = rise.weight();
        firstOfRise[first + at] = first;
      }
      first += rise.cases().length;
    }
    long[][] excluded = order.endedBefore(cases, window);
    DisjointStretches.exclude(cases, window.lower().length, excluded, meter);
    long[] impossible = Bits.forSize(count);
    int[] literals = new int[count];
    for (int place = 0; place < count; place++) {
      Bits.put(impossible, place, Bits.has(excluded[place], place));
      Bits.addRange(excluded[place], firstOfRise[place], place);
      literals[place] = 2 * place;
    }
    var objective = new Instance.Weighted(literals, weights);
    var instance = new Instance(literals.length, List.of(), List.of(), objective);
    var replay = new BoundReplay(instance, new Exclusions(excluded, impossible), meter);
    WindowCheck.solve(instance, replay, wanted, WindowCheck.FIRST_EFFORT, meter);
    return replay.excludes(wanted);
  }
}
