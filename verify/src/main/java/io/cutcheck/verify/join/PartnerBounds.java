package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.RowBatch;

/**
 * For each row of one table, bounds on a formula over its <em>partners</em>: the bucket that the
 * row leads to in the next join. A row without partners ends in no case, and gets the empty
 * interval, which offers nothing and widens no {@link Summary}.
 */
final class PartnerBounds extends Evaluator {
  private final Evaluator[] probes;
  private final BucketIndex index;
  private final int bucketSlot;
  private final Summary hull;

  private final boolean[] isAlone;

  /** Each probe has one value in each row. The hull reads the slot, and has some bucket. */
  PartnerBounds(
      BlockContext context, Evaluator[] probes, BucketIndex index, int bucketSlot, Summary hull) {
    super(context);
    this.probes = probes.clone();
    this.index = index;
    this.bucketSlot = bucketSlot;
    this.hull = hull;
    this.isAlone = new boolean[low.length];
  }

  @Override
  public void evaluate(RowBatch batch) {
    context.charge(4L * batch.size);
    for (Evaluator probe : probes) {
      probe.evaluate(batch);
    }
    int[] buckets = batch.members(bucketSlot);
    index.find(probes, batch.size, false, buckets);
    for (int row = 0; row < batch.size; row++) {
      isAlone[row] = buckets[row] == BucketIndex.ABSENT;
      buckets[row] = isAlone[row] ? 0 : buckets[row];
    }
    hull.evaluate(batch);
    for (int row = 0; row < batch.size; row++) {
      low[row] = isAlone[row] ? Long.MAX_VALUE : hull.low[row];
      high[row] = isAlone[row] ? Long.MIN_VALUE : hull.high[row];
    }
  }
}
