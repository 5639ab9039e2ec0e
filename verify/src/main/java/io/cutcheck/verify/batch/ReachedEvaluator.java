package io.cutcheck.verify.batch;

import io.cutcheck.verify.formula.JoinFormula.Reached;
import io.cutcheck.verify.formula.Name;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Whether the cuts of a case have got as far as a state. */
final class ReachedEvaluator extends Evaluator {
  private final Name name;
  private final StateBounds states;

  private final CaseCuts cuts;

  /** By chain. */
  private final List<CutTimes> cutTimes = new ArrayList<>();

  ReachedEvaluator(BlockContext context, Reached reached, EvaluatorCompiler compiler) {
    super(context);
    this.name = reached.state().name();

    this.states = StateBounds.of(reached.state(), context.order, compiler);
    this.cuts = new CaseCuts(context);
  }

  @Override
  public void evaluate(RowBatch batch) {
    boolean hasZones = states.locate(batch);
    cuts.load(batch);
    if (hasZones) {
      states.date(batch);
      compareTimes(batch);
    }
    for (int row = 0; row < batch.size; row++) {
      if (states.isOnOneProcess(row)) {
        compareStates(row, states.process(row), states.from(row), states.to(row));
      }
    }
  }

  private void compareStates(int row, int process, int from, int to) {
    if (cuts.has(row, process, to)) {
      set(row, 1, 1, SplitHint.NONE);
    } else if (cuts.lacks(row, process, from)) {
      set(row, 0, 0, SplitHint.NONE);
    } else if (from < to && (cuts.has(row, process, from) || cuts.lacks(row, process, to))) {
      // First part the states that are surely in or surely out from those in between.
      int dimension = SplitHint.dimensionOf(name);
      int middle = (from + to + 1) >>> 1;
      set(row, 0, 1, SplitHint.of(SplitHint.Rank.OWN_VALUE, SplitHint.HEAVIEST, dimension, middle));
    } else {
      // A scrambled weight makes an aggregate pick any of its open members, as quicksort does.
      int middle = (from + to + 1) >>> 1;
      int weight = HashCommon.mix(context.first[process] + middle) & SplitHint.HEAVIEST;
      set(row, 0, 1, SplitHint.of(SplitHint.Rank.OTHER_POSITION, weight, process, middle));
    }
  }

  private void compareTimes(RowBatch batch) {
    int count = batch.size;
    Arrays.fill(low, 0, count, 0);
    Arrays.fill(high, 0, count, 1);
    Arrays.fill(hints, 0, count, SplitHint.NONE);
    for (int index = 0; index < states.times().size(); index++) {
      if (index == cutTimes.size()) {
        cutTimes.add(new CutTimes(context, context.order.chains()[index]));
      }
      Evaluator now = cutTimes.get(index);
      now.evaluate(batch);
      Evaluator time = states.times().get(index);
      for (int row = 0; row < count; row++) {
        high[row] &= time.low[row] < now.high[row] ? 1 : 0;
        // It can be both surely in and surely out only if the case has no cut.
        low[row] = high[row] & (time.high[row] <= now.low[row] ? 1 : low[row]);
      }
    }
  }
}
