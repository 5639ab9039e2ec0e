package io.cutcheck.verify.join;

import io.cutcheck.query.Lists;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.RowBatch;
import io.cutcheck.verify.batch.SplitHint;
import io.cutcheck.verify.formula.JoinFormula;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Drops the rows in which a conjunct is surely false, and notes where it is surely true. */
final class ConjunctFilter implements Consumer<RowBatch> {
  /** By row that is left, the best hint of its open conjuncts. */
  final long[] hints;

  private final int slot;
  private final int[] bits;
  private final List<Supplier<Evaluator>> evaluators;
  private final int[] kept;
  private final long[] zeros;

  /** The masks are the slot's first column. A conjunct is compiled when it is first open. */
  ConjunctFilter(
      BlockContext context,
      int slot,
      List<Conjunct> conjuncts,
      Function<JoinFormula, Evaluator> compiler) {
    this.slot = slot;
    this.bits = new int[conjuncts.size()];
    Arrays.setAll(bits, at -> conjuncts.get(at).bit());
    this.evaluators = Lists.map(conjuncts, it -> Lazy.of(() -> compiler.apply(it.formula())));
    this.kept = new int[context.sizes.batch()];
    this.hints = new long[kept.length];
    this.zeros = new long[kept.length];
  }

  /** The conjuncts that are open in some row. */
  static int open(RowBatch batch, int slot) {
    int[] masks = batch.members(slot);
    int open = 0;
    for (int row = 0; row < batch.size; row++) {
      open |= masks[row];
    }
    return open;
  }

  @Override
  public void accept(RowBatch batch) {
    int open = open(batch, slot);
    Arrays.fill(hints, 0, batch.size, SplitHint.NONE);
    for (int index = 0; index < bits.length && batch.size > 0; index++) {
      if (bits[index] == 0 || (open & bits[index]) != 0) {
        Evaluator conjunct = evaluators.get(index).get();
        conjunct.evaluate(batch);
        boolean dropsAll = Arrays.equals(conjunct.high, 0, batch.size, zeros, 0, batch.size);
        batch.keep(
            kept, dropsAll ? 0 : sift(conjunct, bits[index], batch.members(slot), batch.size));
      }
    }
  }

  private int sift(Evaluator conjunct, int bit, int[] masks, int size) {
    long[] low = conjunct.low;
    long[] high = conjunct.high;
    long[] own = conjunct.hints;
    int count = 0;
    for (int row = 0; row < size; row++) {
      int mask = masks[row] & ~(bit & -(int) low[row]);
      masks[row] = mask;
      hints[count] = Math.max(hints[row], (mask & bit) == 0 ? 0 : own[row]);
      kept[count] = row;
      count += (int) high[row];
    }
    return count;
  }
}
