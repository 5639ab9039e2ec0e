package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.EvaluatorCompiler;
import io.cutcheck.verify.batch.RangeSlot;
import io.cutcheck.verify.batch.RowBatch;
import io.cutcheck.verify.batch.SplitHint;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;

/**
 * The last operator of a nest. It has each batch examined, halves the cases that stay undecided,
 * and has the halves examined in turn, the newest first. Each half is smaller than its case, so
 * this ends.
 */
final class Bisection implements Sink {
  /** Decides what becomes of the rows of a batch. */
  interface Examiner {
    /** Leaves in the batch the rows that are to be halved, and returns their hints. */
    long[] examine(RowBatch batch);
  }

  private final BlockContext context;
  private final Examiner examiner;
  private final Deque<RowBatch> waiting = new ArrayDeque<>();
  private final Deque<RowBatch> spare = new ArrayDeque<>();
  private final int[] twice;
  private final int halvedSlot;

  /** Null if it only halves. */
  private ChangeCutter cutter;

  /** By its place among a batch's ranges, the slot of a range that halving has added. */
  private final IntArrayList addedSlots = new IntArrayList();

  Bisection(BlockContext context, Examiner examiner) {
    this.context = context;
    this.examiner = examiner;
    this.halvedSlot = context.newSlot();
    this.twice = new int[context.sizes.batch()];
  }

  /** Lets it cut ranges at all changes of these reads of bound names, where that is quicker. */
  Bisection cuttingAt(Supplier<List<JoinFormula.Read>> reads, EvaluatorCompiler compiler) {
    cutter =
        new ChangeCutter(
            reads,
            compiler,
            pieces -> {
              RowBatch copy = newWaiting();
              copy.copy(pieces);
              if (copy.ranges.length > 1) {
                Arrays.fill(halved(copy), 0);
              }
            });
    return this;
  }

  /**
   * By row of a batch with several ranges: one more than the process last halved, negated in the
   * lower half; or 0.
   */
  int[] halved(RowBatch batch) {
    return batch.members(halvedSlot);
  }

  private RowBatch newWaiting() {
    waiting.push(spare.isEmpty() ? context.newBatch() : spare.pop());
    return waiting.peek();
  }

  @Override
  public void push(RowBatch given) {
    halve(given);
    while (!waiting.isEmpty()) {
      RowBatch batch = waiting.pop();
      halve(batch);
      spare.push(batch);
    }
  }

  private void halve(RowBatch batch) {
    long[] hints = examiner.examine(batch);
    context.charge(8L * batch.size);
    if (cutter != null) {
      cutter.cutSome(batch, hints);
    }
    for (int end = batch.size; end > 0; end -= batch.capacity / 2) {
      int start = Math.max(0, end - batch.capacity / 2);
      int count = 2 * (end - start);
      for (int half = 0; half < count; half++) {
        twice[half] = start + half / 2;
      }
      RowBatch halves = newWaiting();
      halves.gather(batch, twice, count);
      for (int half = 0; half < count; half += 2) {
        part(halves, half, hints[twice[half]]);
      }
    }
    if (waiting.size() > CheckerLimits.WAITING_HALVES) {
      throw new CheckerLimitReached("the checker's join has too many open cases");
    }
  }

  /** Makes this row and the next, which are alike, the lower and the upper half. */
  private void part(RowBatch halves, int row, long hint) {
    int slot = SplitHint.slot(hint);
    slot = slot >= 0 ? slot : rangeOn(halves, row, SplitHint.process(hint));
    int state = SplitHint.state(hint);
    int[] from = halves.from(slot);
    int[] to = halves.to(slot);
    if (state <= from[row] || state > to[row]) {
      throw new IllegalStateException("a hint lies outside its range");
    }
    to[row] = state - 1;
    from[row + 1] = state;
    if (halves.ranges.length > 1) {
      int[] halved = halved(halves);
      halved[row + 1] = halves.members(slot)[row] + 1;
      halved[row] = -halved[row + 1];
    }
  }

  /**
   * The slot that has the cut's range on the process, in both rows. If none has, one is given it.
   */
  private int rangeOn(RowBatch halves, int row, int process) {
    int free = -1;
    for (int index = 0; index < halves.ranges.length; index++) {
      RangeSlot range = halves.ranges[index];
      int slot = range.slot();
      int other = halves.members(slot)[row];
      if (range.kind() != RangeSlot.Kind.PAST && other == process) {
        return slot;
      }
      boolean saysNothing =
          range.kind() == RangeSlot.Kind.LIMIT
              && halves.from(slot)[row] == context.box.lower()[other]
              && halves.to(slot)[row] == context.box.upper()[other];
      free = saysNothing ? slot : free;
    }
    if (free < 0) {
      while (addedSlots.size() <= halves.ranges.length) {
        addedSlots.add(context.newSlot());
      }
      free = addedSlots.getInt(halves.ranges.length);
      halves.addRange(new RangeSlot(free, RangeSlot.Kind.LIMIT));
      setWhole(halves, free, 0, 0, halves.size);
    }
    setWhole(halves, free, process, row, row + 2);
    return free;
  }

  private void setWhole(RowBatch batch, int slot, int process, int firstRow, int endRow) {
    Arrays.fill(batch.members(slot), firstRow, endRow, process);
    Arrays.fill(batch.from(slot), firstRow, endRow, context.box.lower()[process]);
    Arrays.fill(batch.to(slot), firstRow, endRow, context.box.upper()[process]);
  }
}
