package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.ScalarInequality;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.Node;
import io.cutcheck.detect.join.interval.Splits;
import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * An aggregate over a join, at a single cut, that meets the outer names in just one inequality: how
 * many calls took longer than this one. Its members are listed and sorted once. Those of any case
 * are then a prefix, whose total is known.
 */
final class SortedAggregate extends Node {
  private static final int STEPS_PER_ROW = 16;

  private final Node limit;
  private final ScalarInequality test;
  private final boolean membersAreLow;
  private final boolean onlyRises;
  private final Meter meter;

  /** Ascending, and complemented if the members are on the high side. */
  private final long[] keys;

  /** By the length of a prefix. */
  private final long[] totals;

  private SortedAggregate(
      Scalar.Reduce reduce,
      ScalarInequality test,
      boolean membersAreLow,
      Scope outer,
      ListedMembers members) {
    super(false);
    this.test = test;
    this.membersAreLow = membersAreLow;
    this.limit = outer.compile(membersAreLow ? test.high() : test.low());
    this.onlyRises = reduce.body().equals(Scalar.Literal.TRUE);
    this.meter = outer.context.meter;
    this.keys = members.keys.toLongArray();
    Arrays.setAll(keys, at -> membersAreLow ? keys[at] : ~keys[at]);
    long[] amounts = members.amounts.toLongArray();
    meter.charge((long) STEPS_PER_ROW * keys.length);
    LongArrays.radixSort(keys, amounts);
    this.totals = new long[keys.length + 1];
    for (int at = 0; at < keys.length; at++) {
      long before = at == 0 ? amounts[0] : totals[at];
      totals[at + 1] =
          switch (reduce.reduction()) {
            case SUM -> Math.addExact(totals[at], amounts[at]);
            case MIN -> Math.min(before, amounts[at]);
            case MAX, EXISTS -> Math.max(before, amounts[at]);
          };
    }
  }

  /** Nothing for any other aggregate, or if its members are too many. Zones serve for one name. */
  static Optional<Node> of(Scalar.Reduce reduce, Scope outer) {
    List<Scalar> open = Lists.filter(reduce.conditions(), it -> !isInner(it, reduce));
    if (!outer.context.bounds.isSingleCut()
        || reduce.names().size() < 2
        || !isInner(reduce.body(), reduce)
        || open.size() != 1
        || !(ScalarInequality.of(open.getFirst()).orElse(null) instanceof ScalarInequality test)) {
      return Optional.empty();
    }
    boolean areLow = isInner(test.low(), reduce);
    Scalar key = areLow ? test.low() : test.high();
    if (!isInner(key, reduce)
        || !JoinOrder.isKnown(areLow ? test.high() : test.low(), reduce.names())) {
      return Optional.empty();
    }
    var closed =
        new Scalar.Reduce(
            reduce.reduction(),
            reduce.names(),
            Lists.filter(reduce.conditions(), it -> isInner(it, reduce)),
            reduce.body());
    try {
      return ListedMembers.of(closed, key, outer)
          .map(members -> new SortedAggregate(reduce, test, areLow, outer, members));
    } catch (ArithmeticException _) {
      return Optional.empty();
    }
  }

  private static boolean isInner(Scalar scalar, Scalar.Reduce reduce) {
    return reduce.names().containsAll(Scalars.freeNames(scalar));
  }

  @Override
  public void evaluate(Batch batch) {
    meter.charge((long) STEPS_PER_ROW * batch.size());
    limit.evaluate(batch);
    for (int row = 0; row < batch.size(); row++) {
      int fewest = prefixBelow(membersAreLow ? limit.low[row] : ~limit.high[row]);
      int most = prefixBelow(membersAreLow ? limit.high[row] : ~limit.low[row]);
      boolean isBounded = onlyRises || fewest == most;
      low[row] = isBounded ? totals[fewest] : Long.MIN_VALUE;
      high[row] = isBounded ? totals[most] : Long.MAX_VALUE;
    }
  }

  private int prefixBelow(long bound) {
    int below = 0;
    for (int end = keys.length; below < end; ) {
      int middle = below + end >>> 1;
      if (keys[middle] < bound || keys[middle] == bound && !test.strict()) {
        below = middle + 1;
      } else {
        end = middle;
      }
    }
    return below;
  }

  @Override
  public void propose(Batch batch, int[] rows, int count, Splits splits) {
    limit.proposeSplits(batch, rows, count, splits);
  }
}
