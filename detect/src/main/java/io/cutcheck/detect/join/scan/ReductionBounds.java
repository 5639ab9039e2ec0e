package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.column.ValueInterval;

/** Bounds on an aggregate, from bounds on its members, of which some may not count. */
final class ReductionBounds {
  private final Scalar.Reduction reduction;

  /** For a sum, its bounds; otherwise the extremes of all members. */
  private long low;

  private long high;

  /** For a minimum or a maximum: the value that a sure member guarantees. */
  private long guaranteed;

  private boolean hasSureMember;
  private boolean unknown;

  ReductionBounds(Scalar.Reduction reduction) {
    this.reduction = reduction;
  }

  void clear() {
    boolean sum = reduction == Scalar.Reduction.SUM;
    low = sum ? 0 : Long.MAX_VALUE;
    high = sum ? 0 : Long.MIN_VALUE;
    guaranteed = reduction == Scalar.Reduction.MIN ? Long.MAX_VALUE : Long.MIN_VALUE;
    hasSureMember = false;
    unknown = false;
  }

  void add(boolean sure, ValueInterval value, long copies) {
    if (reduction == Scalar.Reduction.SUM) {
      addToSum(
          sure ? value.min() : Math.min(0, value.min()),
          sure ? value.max() : Math.max(0, value.max()),
          copies);
      return;
    }
    low = Math.min(low, value.min());
    high = Math.max(high, value.max());
    if (sure) {
      hasSureMember = true;
      guaranteed =
          reduction == Scalar.Reduction.MIN
              ? Math.min(guaranteed, value.max())
              : Math.max(guaranteed, value.min());
    }
  }

  /** A running total that has once stopped at 64 bits is no bound any more. */
  private void addToSum(long min, long max, long copies) {
    long least = ValueInterval.saturatedProduct(min, copies);
    long greatest = ValueInterval.saturatedProduct(max, copies);
    low = ValueInterval.saturatedSum(low, least);
    high = ValueInterval.saturatedSum(high, greatest);
    unknown |=
        min != max && (isSaturated(least) || isSaturated(greatest))
            || low != high && (isSaturated(low) || isSaturated(high));
  }

  private static boolean isSaturated(long value) {
    return value == Long.MIN_VALUE || value == Long.MAX_VALUE;
  }

  /** There are further members, of which nothing is known. */
  void addUnknown() {
    unknown = true;
  }

  void writeTo(ValueInterval result) {
    if (unknown && reduction == Scalar.Reduction.EXISTS) {
      result.set(0, 1);
    } else if (unknown) {
      result.set(Long.MIN_VALUE, Long.MAX_VALUE);
    } else if (reduction == Scalar.Reduction.SUM) {
      result.set(low, high);
    } else if (!hasSureMember) {
      result.set(Math.min(0, low), Math.max(0, high));
    } else if (reduction == Scalar.Reduction.MIN) {
      result.set(low, guaranteed);
    } else {
      result.set(guaranteed, high);
    }
  }
}
