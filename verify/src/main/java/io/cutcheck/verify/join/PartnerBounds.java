package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.RowBatch;

/**
 * For each row of one table, bounds on a formula over its <em>partners</em>: the bucket that the
 * row leads to in the next join.
 */
final class PartnerBounds extends Evaluator {
  private final Evaluator[] probes;
  private final BucketIndex index;
  private final int bucketSlot;
  private final Summary hull;

  /** A row without partners ends in no case, so it may borrow the bounds of the row before it. */
  private int lastBucket;

  /** Each probe has one value in each row. The hull reads the slot, and has some bucket. */
  PartnerBounds(
      BlockContext context, Evaluator[] probes, BucketIndex index, int bucketSlot, Summary hull) {
    super(context);
    this.probes = probes.clone();
    this.index = index;
    this.bucketSlot = bucketSlot;
    this.hull = hull;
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
      lastBucket = buckets[row] == BucketIndex.ABSENT ? lastBucket : buckets[row];
      buckets[row] = lastBucket;
    }
    hull.evaluate(batch);
    System.arraycopy(hull.low, 0, low, 0, batch.size);
    System.arraycopy(hull.high, 0, high, 0, batch.size);
  }
}
