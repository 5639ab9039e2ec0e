package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.RowBatch;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * The rows that one or two names may be bound to, in <em>buckets</em> of equal keys. It is filled
 * by pushing batches into it.
 */
final class CandidateTable implements Sink {
  private static final int STEPS_PER_ROW = 6;

  final List<Name> names;
  final BucketIndex index;
  final IntArrayList bucketOfRow = new IntArrayList();

  /** The conjuncts that are open in some row. */
  int open;

  private final BlockContext context;
  private final int maskSlot;
  private final Evaluator[] keys;
  private final List<StoredColumn> columns = new ArrayList<>();
  private final int[] found;

  private record StoredColumn(int slot, int offset, IntArrayList values) {}

  CandidateTable(BlockContext context, List<Name> names, int maskSlot, Evaluator[] keys) {
    this.context = context;
    this.names = names;
    this.maskSlot = maskSlot;
    this.keys = keys;
    this.found = new int[context.sizes.batch()];
    this.index = new BucketIndex(keys.length, found.length);
    for (Name name : names) {
      for (int offset = 0; offset < (name instanceof Name.States ? 3 : 1); offset++) {
        columns.add(new StoredColumn(name.number(), offset, new IntArrayList()));
      }
    }
  }

  @Override
  public void push(RowBatch batch) {
    context.charge((long) STEPS_PER_ROW * batch.size);
    if (size() > CheckerLimits.scaled(CheckerLimits.TABLE_ROWS, context.run)) {
      throw new CheckerLimitReached("a table of the checker's join would be too large");
    }
    for (Evaluator key : keys) {
      key.evaluate(batch);
      if (!key.isExact(batch.size)) {
        throw new ArithmeticException("a key overflows");
      }
    }
    index.find(keys, batch.size, true, found);
    bucketOfRow.addElements(size(), found, 0, batch.size);
    for (StoredColumn column : columns) {
      int[] values = batch.column(column.slot, column.offset);
      column.values.addElements(column.values.size(), values, 0, batch.size);
    }
    open |= ConjunctFilter.open(batch, maskSlot);
  }

  int size() {
    return bucketOfRow.size();
  }

  /** Binds the names, in each row of the batch, to that row of the table. */
  void bind(RowBatch batch, int[] rows) {
    for (StoredColumn column : columns) {
      RowBatch.gather(
          column.values.elements(), rows, batch.size, batch.column(column.slot, column.offset));
    }
  }

  /** Shows all rows, a batch at a time, each with the number of its first row. */
  void forEachBatch(ObjIntConsumer<RowBatch> visitor) {
    RowBatch batch = context.newBatch();
    for (int first = 0; first < size(); first += batch.capacity) {
      batch.size = Math.min(batch.capacity, size() - first);
      for (StoredColumn column : columns) {
        column.values.getElements(first, batch.column(column.slot, column.offset), 0, batch.size);
      }
      context.charge(2L * batch.size);
      visitor.accept(batch, first);
    }
  }

  /** When the row enters the cut, on a scale that rises along the order of events. */
  int timeOf(int row) {
    int member = columns.getFirst().values.getInt(row);
    return switch (names.getFirst()) {
      case Name.Keys _ -> 0;
      case Name.Messages it -> {
        boolean received = it.stage() == Expr.MessageStage.RECEIVED;
        yield context.order.timeOf(
            received ? context.run.receive(member) : context.run.send(member));
      }
      case Name.States _ -> {
        int state = columns.get(1).values.getInt(row);
        yield state == 0 ? 0 : context.order.timeOf(context.first[member] + state - 1);
      }
    };
  }
}
