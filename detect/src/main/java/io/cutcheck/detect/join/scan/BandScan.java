package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.ScalarInequality;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.query.Lists;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Pairs each case with the rows of its bucket that reach all its {@link Threshold}s, if {@link
 * SortedBuckets} puts those in a short band: a band join (DeWitt, Naughton and Schneider 1991). So
 * one key's rows are ordered once, and a case costs a binary search. A case with a long band is
 * left to the zones, and if most have one, or most rows pass, it stops trying.
 */
final class BandScan {
  /** What becomes of a case with a short band. */
  @FunctionalInterface
  interface Taker {
    /**
     * Is given the rows that pass, of which there are some. False leaves the case to the caller.
     */
    boolean takes(Batch batch, int row, IntList tableRows);
  }

  private static final int STEPS_PER_ROW = 8;
  private static final int STEPS_PER_THRESHOLD = 4;
  private static final int LEAST_TRIED = 4 * Batch.CAPACITY;

  private final Scope scope;
  private final HashIndex index;
  private final Taker taker;
  private final SortedBuckets sorted;

  /** Those with aggregates come last, and only a case that needs them asks for them. */
  private final List<Threshold> thresholds;

  private final int cheap;
  private final long[][] needed;
  private final Batch cases = new Batch();
  private final int[] someRows = new int[Batch.CAPACITY];
  private final IntList passing = new IntArrayList();
  private long tried;
  private long missed;
  private long rowsMet;
  private long rowsPassed;

  private BandScan(
      Scope scope, HashIndex index, Taker taker, List<Threshold> thresholds, int cheap) {
    this.scope = scope;
    this.index = index;
    this.taker = taker;
    this.thresholds = thresholds;
    this.cheap = cheap;
    this.needed = new long[thresholds.size()][Batch.CAPACITY];
    long[][] numbers = thresholds.stream().map(Threshold::ofRows).toArray(long[][]::new);
    scope.context.meter.charge((long) (STEPS_PER_ROW + numbers.length) * numbers[0].length);
    this.sorted = new SortedBuckets(index, numbers);
  }

  /** Nothing with fewer than two thresholds, since a bucket's summary tests one as well. */
  static Optional<BandScan> of(
      Scope scope, AccessPath path, RowValues rows, HashIndex index, Taker taker) {
    List<Threshold> times = TimeThreshold.of(path);
    List<Threshold> values =
        thresholdsOf(Lists.flatMap(rows.tests, ScalarInequality::impliedBy), scope, rows);
    // Rows that come and go are best told apart by their times.
    List<Threshold> all =
        new ArrayList<>(
            times.size() > 1 ? Lists.concat(times, values) : Lists.concat(values, times));
    int cheap = all.size();
    for (Scalar condition : path.aggregateTests()) {
      List<ScalarInequality> nearest =
          ScalarInequality.ofNearestMember(condition, path.binds()).stream().toList();
      all.addAll(thresholdsOf(nearest, scope, rows));
    }
    return all.size() < 2
        ? Optional.empty()
        : Optional.of(new BandScan(scope, index, taker, all, cheap));
  }

  private static List<Threshold> thresholdsOf(
      List<ScalarInequality> tests, Scope scope, RowValues rows) {
    return tests.stream().flatMap(it -> ValueThreshold.of(it, scope, rows).stream()).toList();
  }

  boolean isUseful() {
    return tried < LEAST_TRIED || 4 * missed < 3 * tried && 4 * rowsPassed < 3 * rowsMet;
  }

  /**
   * Leaves in the arrays the cases that are neither taken nor without a match, and returns how many
   * those are.
   */
  int scan(Batch batch, int[] rows, int[] buckets, int count) {
    for (int i = 0; i < count; i++) {
      rowsMet += index.sizeOf(buckets[i]);
    }
    int left = scan(batch, rows, buckets, count, cheap);
    if (left > 0 && cheap < thresholds.size()) {
      left = scan(batch, rows, buckets, left, thresholds.size());
    }
    tried += count;
    missed += left;
    return left;
  }

  private int scan(Batch batch, int[] rows, int[] buckets, int count, int used) {
    if (used == 0) {
      return count;
    }
    cases.copy(batch, rows, count);
    for (int i = 0; i < count; i++) {
      someRows[i] = index.rows[index.start(buckets[i])];
    }
    for (int at = 0; at < used; at++) {
      thresholds.get(at).ofCases(cases, someRows, needed[at]);
    }
    scope.context.meter.charge((long) STEPS_PER_THRESHOLD * used * count);
    int left = 0;
    for (int i = 0; i < count; i++) {
      int width = sorted.findBand(buckets[i], needed, used, i);
      if (width > SortedBuckets.WIDEST_BAND
          || width > 0 && !isTaken(batch, rows[i], sorted.passing(needed, used, i))) {
        rows[left] = rows[i];
        buckets[left++] = buckets[i];
      }
    }
    return left;
  }

  private boolean isTaken(Batch batch, int row, long bits) {
    passing.clear();
    rowsPassed += Long.bitCount(bits);
    for (long rest = bits; rest != 0; rest &= rest - 1) {
      passing.add(sorted.rowAt(Long.numberOfTrailingZeros(rest)));
    }
    return bits == 0 || taker.takes(batch, row, passing);
  }
}
