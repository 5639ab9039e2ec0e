package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.query.Lists;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Tests the conditions with aggregates before a probe that multiplies the cases. They are dear, and
 * the later probes may drop every case for less. So it begins only once more tuples have reached
 * the last stage, which tests them too, than cases have passed here. Until then it passes cases on
 * in slices that double, since one whole batch could cost hundreds of passes.
 */
final class EarlyAggregates implements Stage {
  private static final int LEAST_FAN_OUT = 16;
  private static final int TUPLES_PER_CASE = 2;
  private static final int FIRST_SLICE = 4;

  private final Scope scope;
  private final List<Scalar> conditions;
  private final LongSupplier tuples;
  private final Stage next;
  private final Batch slice = new Batch();
  private long cases;

  /** Null until it has begun. */
  private Filter filter;

  EarlyAggregates(Scope scope, List<Scalar> conditions, LongSupplier tuples, Stage next) {
    this.scope = scope;
    this.conditions = conditions;
    this.tuples = tuples;
    this.next = next;
  }

  /** The conditions that the path at this place completes, if the later ones make many tuples. */
  static List<Scalar> after(int place, List<AccessPath> paths, List<Scalar> conditions) {
    List<AccessPath> later = paths.subList(place + 1, paths.size());
    if (Lists.none(later, path -> path.fanOut() > LEAST_FAN_OUT)) {
      return List.of();
    }
    List<BoundName> unbound = Lists.flatMap(later, AccessPath::binds);
    return Lists.filter(
        conditions,
        it ->
            Scalars.hasAggregate(it)
                && JoinOrder.isKnown(it, unbound)
                && !JoinOrder.isKnown(it, paths.get(place).binds()));
  }

  @Override
  public void push(Batch batch) {
    int start = 0;
    while (start < batch.size()) {
      if (filter == null && tuples.getAsLong() > TUPLES_PER_CASE * cases) {
        filter = new Filter(scope, conditions);
      }
      long wanted = filter == null ? FIRST_SLICE + cases : Batch.CAPACITY;
      int count = (int) Math.min(wanted, batch.size() - start);
      slice.copy(batch, Arrays.copyOfRange(Batch.ALL_ROWS, start, start + count), count);
      start += count;
      cases += count;
      if (filter == null || filter.apply(slice)) {
        next.push(slice);
      }
    }
  }
}
