package io.cutcheck.detect.join.interval;

import java.util.Arrays;

/**
 * For each row of a batch, the best {@link Split}. They are for one level of aggregates, since an
 * aggregate splits the ranges of its own names itself and leaves the rest to those around it. The
 * cut belongs to level 0.
 */
public final class Splits {
  /** An aggregate splits its ranges at most so much finer than the outer ones that they meet. */
  private static final int FINER = 4;

  private final Split[] best = new Split[Batch.CAPACITY];

  /** By row, the most changes in the range of an outer name that keeps it open too. */
  private final int[] outerChanges = new int[Batch.CAPACITY];

  private int level;

  /** Forgets all proposals, and takes those for this level from now on. */
  public void reset(int newLevel) {
    level = newLevel;
    Arrays.fill(best, null);
    Arrays.fill(outerChanges, 0);
  }

  public int level() {
    return level;
  }

  /** Null if none was proposed, or an outer range should be split first. */
  public Split of(int row) {
    return best[row] == null || best[row].count() < outerChanges[row] / FINER ? null : best[row];
  }

  void noteOuterChanges(int row, int count) {
    outerChanges[row] = Math.max(outerChanges[row], count);
  }

  /** The greatest weight wins. Null proposes nothing. */
  public void propose(int row, Split split) {
    if (split != null && split.priority() > (best[row] == null ? 0 : best[row].priority())) {
      best[row] = split;
    }
  }

  /** Takes the split if it has fewer changes than the row's, or that has none. */
  public void preferFewer(int row, Split split) {
    if (split != null && (best[row] == null || split.count() < best[row].count())) {
      best[row] = split;
    }
  }
}
