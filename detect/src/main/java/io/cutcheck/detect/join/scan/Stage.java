package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.interval.Batch;

/** One stage of a join's pipeline. It pushes what it makes of a batch to the next. */
@FunctionalInterface
interface Stage {
  /** May drop or narrow rows of the batch, unless it is the first stage of an aggregate. */
  void push(Batch batch);
}
