package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.RowBatch;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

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

  /** The operators one after another, each made from the next. */
  static Sink chain(List<UnaryOperator<Sink>> stages, Sink last) {
    Sink sink = last;
    for (UnaryOperator<Sink> stage : stages.reversed()) {
      sink = stage.apply(sink);
    }
    return sink;
  }
}
