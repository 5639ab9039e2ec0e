package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.Node;
import io.cutcheck.detect.range.Saturating;
import java.util.Arrays;

/**
 * For each row of a batch, bounds on an aggregate, from bounds on its members, of which some may
 * not count.
 */
final class ReductionBounds {
  private final Scalar.Reduction reduction;

  /** For a sum, its bounds; otherwise the extremes of all members. */
  private final long[] low = new long[Batch.CAPACITY];

  private final long[] high = new long[Batch.CAPACITY];

  /** For a minimum or a maximum: the value that a sure member guarantees. */
  private final long[] guaranteed = new long[Batch.CAPACITY];

  private final boolean[] hasSureMember = new boolean[Batch.CAPACITY];
  private final boolean[] unknown = new boolean[Batch.CAPACITY];

  ReductionBounds(Scalar.Reduction reduction) {
    this.reduction = reduction;
  }

  void clear(int rows) {
    boolean sum = reduction == Scalar.Reduction.SUM;
    Arrays.fill(low, 0, rows, sum ? 0 : Long.MAX_VALUE);
    Arrays.fill(high, 0, rows, sum ? 0 : Long.MIN_VALUE);
    Arrays.fill(
        guaranteed, 0, rows, reduction == Scalar.Reduction.MIN ? Long.MAX_VALUE : Long.MIN_VALUE);
    Arrays.fill(hasSureMember, 0, rows, false);
    Arrays.fill(unknown, 0, rows, false);
  }

  void add(int row, boolean sure, long min, long max, long copies) {
    if (reduction == Scalar.Reduction.SUM) {
      addToSum(row, sure ? min : Math.min(0, min), sure ? max : Math.max(0, max), copies);
      return;
    }
    low[row] = Math.min(low[row], min);
    high[row] = Math.max(high[row], max);
    if (sure) {
      hasSureMember[row] = true;
      guaranteed[row] =
          reduction == Scalar.Reduction.MIN
              ? Math.min(guaranteed[row], max)
              : Math.max(guaranteed[row], min);
    }
  }

  /** A running total that has once stopped at 64 bits is no bound any more. */
  private void addToSum(int row, long min, long max, long copies) {
    long least = copies == 1 ? min : Saturating.product(min, copies);
    long greatest = copies == 1 ? max : Saturating.product(max, copies);
    low[row] = Saturating.sum(low[row], least);
    high[row] = Saturating.sum(high[row], greatest);
    if (isSaturated(least)
        || isSaturated(greatest)
        || isSaturated(low[row])
        || isSaturated(high[row])) {
      unknown[row] |= min != max || low[row] != high[row];
    }
  }

  static boolean isSaturated(long value) {
    return value == Long.MIN_VALUE || value == Long.MAX_VALUE;
  }

  /** There are further members, of which nothing is known. */
  void addUnknown(int row) {
    unknown[row] = true;
  }

  /** For a minimum or a maximum: whether a member in this interval can't change it. */
  boolean ignores(int row, long min, long max) {
    return hasSureMember[row]
        && (reduction == Scalar.Reduction.MIN ? min >= guaranteed[row] : max <= guaranteed[row]);
  }

  boolean mayHaveMember(int row) {
    return high[row] == 1;
  }

  boolean hasSureMember(int row) {
    return hasSureMember[row];
  }

  void writeTo(int row, Node result) {
    if (reduction == Scalar.Reduction.EXISTS) {
      set(result, row, hasSureMember[row] ? 1 : 0, unknown[row] || high[row] == 1 ? 1 : 0);
    } else if (unknown[row]) {
      set(result, row, Long.MIN_VALUE, Long.MAX_VALUE);
    } else if (reduction == Scalar.Reduction.SUM) {
      set(result, row, low[row], high[row]);
    } else if (!hasSureMember[row]) {
      set(result, row, Math.min(0, low[row]), Math.max(0, high[row]));
    } else if (reduction == Scalar.Reduction.MIN) {
      set(result, row, low[row], guaranteed[row]);
    } else {
      set(result, row, guaranteed[row], high[row]);
    }
  }

  private static void set(Node result, int row, long least, long greatest) {
    result.low[row] = least;
    result.high[row] = greatest;
  }
}
