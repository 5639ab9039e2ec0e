package io.cutcheck.verify.join;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.RowBatch;
import java.util.Arrays;

/**
 * A dear test that a nest's last operator makes again, so that it may be left out. It may save
 * millions of tuples, or cost more than the joins that would drop the same cases. So this counts
 * the steps of both ways, with all that follows, and takes the cheaper. The other keeps a small
 * share.
 */
final class OptionalFilter implements Sink {
  private static final int OTHER_SHARE = 16;
  private static final long MANY_STEPS = 100_000;
  private static final long MANY_STEPS_A_CASE = 256;

  private final Meter meter;
  private final long usualSteps;
  private final Way testing;
  private final Way skipping;
  private final RowBatch slice;
  private final int[] rows;

  private final class Way {
    private final Sink sink;
    private long steps;
    private long cases;
    private boolean hasBegun;

    Way(Sink sink) {
      this.sink = sink;
    }

    /** The first batch is not counted, since it pays for the tables too. */
    void take(RowBatch batch) {
      long before = meter.used();
      int size = batch.size;
      sink.push(batch);
      if (hasBegun) {
        cases += size;
        steps += meter.used() - before;
      }
      hasBegun = true;
    }

    boolean isCheaperThan(Way other) {
      return (double) steps * other.cases < (double) other.steps * cases;
    }
  }

  /** Before another join, it tries to do without the test only if that is very dear. */
  OptionalFilter(BlockContext context, ConjunctFilter filter, boolean isLast, Sink next) {
    this.usualSteps = isLast ? 0 : MANY_STEPS_A_CASE;
    this.meter = context.meter;
    this.testing = new Way(Sink.of(filter, next));
    this.skipping = new Way(next);
    this.slice = context.newBatch();
    this.rows = new int[slice.capacity];
  }

  /**
   * One batch could make very many tuples, so the first to go untested go in slices that double.
   */
  @Override
  public void push(RowBatch batch) {
    while (batch.size > 0) {
      Way way = choose();
      if (way == testing || skipping.cases >= batch.size - 1) {
        way.take(batch);
        return;
      }
      int count = (int) skipping.cases + 1;
      Arrays.setAll(rows, row -> batch.size - count + row);
      slice.gather(batch, rows, count);
      batch.size -= count;
      skipping.take(slice);
    }
  }

  private Way choose() {
    Way cheaper = skipping.isCheaperThan(testing) ? skipping : testing;
    Way other = cheaper == testing ? skipping : testing;
    long beyondUsual = cheaper.steps - usualSteps * cheaper.cases;
    return beyondUsual > MANY_STEPS + OTHER_SHARE * other.steps ? other : cheaper;
  }
}
