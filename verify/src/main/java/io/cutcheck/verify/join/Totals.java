package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.RowBatch;
import io.cutcheck.verify.batch.SplitHint;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.Name;
import java.util.Arrays;
import java.util.List;

/**
 * Folds members into an aggregate's interval, for each of some cases. A member is surely present,
 * or only perhaps, and its value is an interval.
 */
final class Totals {
  private final Fold fold;

  /** A minimum is kept as the maximum of the complemented values, for which this is -1. */
  private final long flip;

  /**
   * By case, two numbers side by side. For a sum, its bounds. Otherwise the best that a sure member
   * is certain to give, and the best that any member may.
   */
  private final long[] bounds;

  /** For an extreme: the worst that it can be if no member is sure. */
  private final long[] worst;

  private final boolean[] hasSure;
  private final long[] hints;

  Totals(Fold fold, int capacity) {
    this.fold = fold;
    this.flip = fold == Fold.MIN ? -1 : 0;
    this.bounds = new long[2 * capacity];
    this.worst = new long[capacity];
    this.hasSure = new boolean[capacity];
    this.hints = new long[capacity];
  }

  void clear(int cases) {
    Arrays.fill(bounds, 0, 2 * cases, fold == Fold.SUM ? 0 : Long.MIN_VALUE);
    Arrays.fill(worst, 0, cases, flip);
    Arrays.fill(hasSure, 0, cases, false);
    Arrays.fill(hints, 0, cases, SplitHint.NONE);
  }

  /** Whether no member with a value in this interval can change the case's result. */
  boolean ignores(int owner, long least, long greatest) {
    return fold == Fold.SUM
        ? least == 0 && greatest == 0
        : hasSure[owner] && Math.max(least ^ flip, greatest ^ flip) <= bounds[2 * owner];
  }

  /** Adds so many members. The hint is where to halve the case to know more of them. */
  void add(int owner, boolean sure, long least, long greatest, long count, long hint) {
    hints[owner] = Math.max(hints[owner], hint);
    if (fold == Fold.SUM) {
      add(
          bounds,
          owner,
          sure ? least : Math.min(least, 0),
          sure ? greatest : Math.max(greatest, 0),
          count);
      return;
    }
    long weakest = Math.min(least ^ flip, greatest ^ flip);
    hasSure[owner] |= sure;
    worst[owner] = Math.min(worst[owner], weakest);
    bounds[2 * owner] = sure ? Math.max(bounds[2 * owner], weakest) : bounds[2 * owner];
    bounds[2 * owner + 1] =
        Math.max(bounds[2 * owner + 1], Math.max(least ^ flip, greatest ^ flip));
  }

  /** Adds members of which nothing is known. */
  void addUnknown(int owner, long hint) {
    boolean isAny = fold == Fold.ANY;
    add(owner, false, isAny ? 1 : Long.MIN_VALUE, isAny ? 1 : Long.MAX_VALUE, 1, hint);
  }

  void writeTo(Evaluator result, int cases) {
    for (int owner = 0; owner < cases; owner++) {
      long low = bounds[2 * owner];
      long high = bounds[2 * owner + 1];
      if (fold != Fold.SUM && !hasSure[owner]) {
        low = worst[owner];
        high = Math.max(high, flip);
      }
      result.low[owner] = Math.min(low ^ flip, high ^ flip);
      result.high[owner] = Math.max(low ^ flip, high ^ flip);
      result.hints[owner] = low == high ? SplitHint.NONE : hints[owner];
    }
  }

  /**
   * Adds a multiple of an interval to one of those that lie side by side. Once it might pass 64
   * bits, it is the widest interval, and stays so.
   */
  static void add(long[] sums, int index, long least, long greatest, long count) {
    try {
      sums[2 * index] = Math.addExact(sums[2 * index], Math.multiplyExact(least, count));
      sums[2 * index + 1] = Math.addExact(sums[2 * index + 1], Math.multiplyExact(greatest, count));
    } catch (ArithmeticException _) {
      sums[2 * index] = Long.MIN_VALUE;
      sums[2 * index + 1] = Long.MAX_VALUE;
    }
  }

  /** Two members' values as one. */
  static long fold(Fold fold, long one, long other) {
    return switch (fold) {
      case SUM -> Math.addExact(one, other);
      case MIN -> Math.min(one, other);
      case MAX, ANY -> Math.max(one, other);
    };
  }

  /** How many bindings of these names the row stands for: one for each state of a past range. */
  static long multiplicity(List<Name> names, RowBatch batch, int row) {
    long product = 1;
    for (int i = 0; i < names.size(); i++) {
      if (names.get(i) instanceof Name.States it && !it.isCurrent() && it.written() != null) {
        int width = batch.to(it.number())[row] - batch.from(it.number())[row] + 1;
        product = Math.multiplyExact(product, width);
      }
    }
    return product;
  }
}
