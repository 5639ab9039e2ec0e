package io.cutcheck.verify.join;

import static io.cutcheck.verify.interval.ArithmeticNodes.plus;
import static io.cutcheck.verify.interval.ArithmeticNodes.times;

import io.cutcheck.query.Expr.Fold;
import io.cutcheck.verify.interval.CaseContext;
import io.cutcheck.verify.interval.IntervalNode;
import io.cutcheck.verify.interval.SplitHint;

/**
 * Bounds an aggregate over a case. Each member is surely present, surely absent or either, and its
 * value is an interval. The value of a member of {@code any} or {@code count} is 1.
 */
final class FoldLoop extends InnerLoop {
  /** The bounds on the result, and where to split to narrow them. */
  long min;

  long max;
  long split;

  private final Fold fold;
  private final IntervalNode value;
  private boolean unbounded;
  private boolean anySure;

  /** For a minimum or maximum: the far end of what members that may be absent could give. */
  private long weakest;

  /** The fold is not {@code all}, which is the negation of an {@code any}. */
  FoldLoop(CaseContext context, BindingPlan plan, Fold fold, IntervalNode value) {
    super(context, plan);
    this.fold = fold;
    this.value = value;
  }

  void evaluate() {
    min = fold == Fold.MAX ? Long.MIN_VALUE : fold == Fold.MIN ? Long.MAX_VALUE : 0;
    max = min;
    weakest = 0;
    split = SplitHint.NONE;
    unbounded = false;
    anySure = false;
    run();
    if (unbounded && !(fold == Fold.ANY && anySure)) {
      assumeNothing();
    } else if (!anySure && fold == Fold.MAX) {
      min = weakest;
      max = Math.max(max, 0);
    } else if (!anySure && fold == Fold.MIN) {
      min = Math.min(min, 0);
      max = weakest;
    }
  }

  /** Sets the bounds to all that the fold can ever give. */
  void assumeNothing() {
    min = fold == Fold.ANY || fold == Fold.COUNT ? 0 : Long.MIN_VALUE;
    max = fold == Fold.ANY ? 1 : Long.MAX_VALUE;
  }

  @Override
  long finish(long open) {
    long conjunctsHint = hint;
    value.evaluate();
    if (changesNothing()) {
      return SplitHint.NONE;
    }
    long best = Math.max(conjunctsHint, value.hint);
    if (canSplit(best) && !(fold == Fold.ANY && open == 0)) {
      return best;
    }
    split = Math.max(split, best);
    context.undecidedMembers += best == SplitHint.NONE ? 0 : 1;
    add(open == 0, value.min, value.max, multiplicity());
    return SplitHint.NONE;
  }

  @Override
  boolean finishSlice(long open, SlicedBucket slice) {
    value.evaluate();
    if (changesNothing()) {
      return true;
    }
    if (open == 0 && value.min == value.max) {
      add(true, value.min, value.max, Math.multiplyExact(multiplicity(), slice.members()));
      return true;
    }
    if (open == 0
        && fold == Fold.SUM
        && value.owner() != null
        && value.owner().slice == slice
        && slice.canSum(value)) {
      long sum = slice.sum(value);
      add(true, sum, sum, multiplicity());
      return true;
    }
    return false;
  }

  /** An extreme that is found early rules out most other slices. */
  @Override
  boolean prefersUpperHalf(SlicedBucket bucket, int slice) {
    return (fold == Fold.MAX || fold == Fold.MIN)
        && value.owner() == plan.steps[plan.steps.length - 1].name
        && bucket.upperHalfReachesFurther(slice, value, fold == Fold.MAX);
  }

  private boolean changesNothing() {
    return switch (fold) {
      case MAX -> anySure && value.max <= min;
      case MIN -> anySure && value.min >= max;
      default -> value.min == 0 && value.max == 0;
    };
  }

  private void add(boolean sure, long low, long high, long count) {
    anySure |= sure;
    switch (fold) {
      case ANY, ALL -> {
        min = sure ? 1 : min;
        max = 1;
        done |= sure;
      }
      case MAX -> {
        min = sure ? Math.max(min, low) : min;
        max = Math.max(max, high);
        weakest = Math.min(weakest, low);
      }
      case MIN -> {
        min = Math.min(min, low);
        max = sure ? Math.min(max, high) : max;
        weakest = Math.max(weakest, high);
      }
      case COUNT, SUM -> {
        if (sure && low == high && min == max) {
          min = Math.addExact(min, Math.multiplyExact(low, count));
          max = min;
        } else {
          min = plus(min, times(sure ? low : Math.min(low, 0), count));
          max = plus(max, times(sure ? high : Math.max(high, 0), count));
        }
      }
    }
  }

  @Override
  long candidatesVary(long probeHint) {
    if (canSplit(probeHint)) {
      return probeHint;
    }
    unbounded = true;
    split = Math.max(split, probeHint);
    return SplitHint.NONE;
  }
}
