package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.RowBatch;
import java.util.function.Consumer;

/** An operator of a join. It has finished with a batch when it returns, and may have changed it. */
@FunctionalInterface
interface Sink {
  void push(RowBatch batch);

  /** The operator that does something to a batch, and passes on the rows that are left. */
  static Sink of(Consumer<RowBatch> work, Sink next) {
    return batch -> {
      work.accept(batch);
      if (batch.size > 0) {
        next.push(batch);
      }
    };
  }
}
