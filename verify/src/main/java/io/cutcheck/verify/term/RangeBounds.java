package io.cutcheck.verify.term;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.term.GroundTerm.Binary;
import io.cutcheck.verify.term.GroundTerm.Choice;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Extreme;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Interval arithmetic for a list of boxes, each of which gives every process a range of states. It
 * takes one operator at a time through all the boxes.
 */
public abstract class RangeBounds {
  private static final int MOST_REMEMBERED = 1 << 21;

  protected final int size;
  protected final Meter meter;
  private final Map<GroundTerm, long[]> ceilings = new IdentityHashMap<>(8);
  private final Map<GroundTerm, long[]> floors = new IdentityHashMap<>(8);
  private final Map<GroundTerm, BitSet> possibleLocals = new IdentityHashMap<>(8);

  protected RangeBounds(int size, Meter meter) {
    this.size = size;
    this.meter = meter;
  }

  /** For each box, a bound on a sum of locals and messages, in a new array that may be longer. */
  protected abstract long[] boundOfLinear(List<Part> parts, boolean above);

  /** Those of the boxes in which the condition may be true, as a new set. */
  public BitSet possible(GroundTerm condition, BitSet among) {
    meter.charge(8 + size / 64);
    if (condition instanceof Extreme junction && junction.greatest()) {
      BitSet some = new BitSet();
      junction.operands().forEach(operand -> some.or(possible(operand, among)));
      return some;
    }
    if (condition instanceof Extreme junction) {
      BitSet all = among;
      for (int i = 0; i < junction.operands().size() && (i == 0 || !all.isEmpty()); i++) {
        all = possible(junction.operands().get(i), all);
      }
      return all;
    }
    BitSet possible = possibleLocals.get(condition);
    if (possible == null) {
      long[] ceiling = bound(condition, true);
      long[] words = new long[(size + 63) / 64];
      for (int box = 0; box < size; box++) {
        words[box / 64] |= (ceiling[box] > 0 ? 1L : 0L) << box;
      }
      possible = BitSet.valueOf(words);
      if (condition instanceof Local) {
        possibleLocals.put(condition, possible);
      }
    }
    BitSet both = (BitSet) among.clone();
    both.and(possible);
    return both;
  }

  /** For each box, a bound on the term from above or from below. Shared: only read it. */
  public long[] bound(GroundTerm term, boolean above) {
    Map<GroundTerm, long[]> known = above ? ceilings : floors;
    long[] bounds = known.get(term);
    meter.charge(8 + size);
    if (bounds == null) {
      bounds = compute(term, above);
      if ((long) known.size() * size > MOST_REMEMBERED) {
        known.clear();
      }
      known.put(term, bounds);
    }
    return bounds;
  }

  private long[] compute(GroundTerm term, boolean above) {
    if (term instanceof Local || term instanceof Traffic) {
      return boundOfLinear(List.of(new Part(1, term)), above);
    }
    long[] bounds = new long[size];
    switch (term) {
      case Constant _, Local _, Traffic _ -> Arrays.fill(bounds, term.min());
      case Sum sum -> add(bounds, sum, above);
      case Extreme it -> pick(bounds, it.operands(), it.greatest(), above);
      case Threshold it -> {
        long[] values = bound(it.term(), above == it.reached());
        for (int box = 0; box < size; box++) {
          bounds[box] = values[box] >= it.bound() == it.reached() ? 1 : 0;
        }
      }
      case Choice it -> choose(bounds, it, above);
      case Binary it -> binary(bounds, it, above);
    }
    return bounds;
  }

  /** The parts of a wide sum are seldom shared, so its linear ones are taken together. */
  private void add(long[] bounds, Sum sum, boolean above) {
    Arrays.fill(bounds, sum.constant());
    List<Part> linear = new ArrayList<>();
    for (Part part : sum.parts()) {
      if (sum.parts().size() > 2 && part.isLinear()) {
        linear.add(part);
      } else {
        add(bounds, part.factor(), bound(part.term(), above == part.factor() > 0));
      }
    }
    if (!linear.isEmpty()) {
      add(bounds, 1, boundOfLinear(linear, above));
    }
  }

  /** The totals lie between the bounds of the sum's parts, so any wrapping on the way cancels. */
  private void add(long[] bounds, long factor, long[] values) {
    for (int box = 0; box < size; box++) {
      bounds[box] += factor * values[box];
    }
  }

  private void pick(long[] bounds, List<GroundTerm> operands, boolean greatest, boolean above) {
    Arrays.fill(bounds, greatest ? Long.MIN_VALUE : Long.MAX_VALUE);
    for (GroundTerm operand : operands) {
      long[] values = bound(operand, above);
      for (int box = 0; box < size; box++) {
        bounds[box] =
            greatest ? Math.max(bounds[box], values[box]) : Math.min(bounds[box], values[box]);
      }
    }
  }

  private void choose(long[] bounds, Choice choice, boolean above) {
    pick(bounds, List.of(choice.then(), choice.otherwise()), above, above);
    long[] least = bound(choice.condition(), false);
    long[] most = bound(choice.condition(), true);
    long[] then = bound(choice.then(), above);
    long[] otherwise = bound(choice.otherwise(), above);
    for (int box = 0; box < size; box++) {
      bounds[box] = least[box] > 0 ? then[box] : most[box] == 0 ? otherwise[box] : bounds[box];
    }
  }

  private void binary(long[] bounds, Binary binary, boolean above) {
    long[] leftLow = bound(binary.left(), false);
    long[] leftHigh = bound(binary.left(), true);
    long[] rightLow = bound(binary.right(), false);
    long[] rightHigh = bound(binary.right(), true);
    for (int box = 0; box < size; box++) {
      bounds[box] =
          binary
              .operation()
              .bound(above, leftLow[box], leftHigh[box], rightLow[box], rightHigh[box]);
    }
  }
}
