package io.cutcheck.verify.batch;

import io.cutcheck.verify.formula.JoinFormula.Reached;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.order.ChainLabels;
import io.cutcheck.verify.order.EventLabels;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/** Whether the cuts of a case have got as far as a state. */
final class ReachedEvaluator extends Evaluator {
  private final Name name;
  private final StateBounds states;

  private final CaseCuts cuts;

  /** By chain, the last position that all cuts of the box have, and the first that none has. */
  private int[] boxFloors;

  private int[] boxCeilings;

  ReachedEvaluator(BlockContext context, Reached reached, EvaluatorCompiler compiler) {
    super(context);
    this.name = reached.state().name();

    this.states = StateBounds.of(reached.state(), context.order, compiler);
    this.cuts = new CaseCuts(context);
  }

  @Override
  public void evaluate(RowBatch batch) {
    ChainLabels[] labels = null;
    if (states.locate(batch)) {
      states.date(batch);
      labels = Arrays.copyOf(context.order.chains(), context.order.lastingChains());
      dateBox(labels);
    }
    cuts.load(batch);
    for (int row = 0; row < batch.size; row++) {
      if (states.isOnOneProcess(row)) {
        compareStates(row, states.process(row), states.from(row), states.to(row));
      } else {
        compareTimes(row, labels);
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

  private void compareTimes(int row, ChainLabels[] labels) {
    boolean surely = false;
    boolean possibly = true;
    for (int chain = 0; chain < labels.length; chain++) {
      Evaluator time = states.times().get(chain);
      surely |= time.high[row] <= Math.max(boxFloors[chain], cuts.floor(row, labels[chain]));
      possibly &= time.low[row] < Math.min(boxCeilings[chain], cuts.ceiling(row, labels[chain]));
    }
    // Both can hold only of a case that has no cut.
    set(row, surely && possibly ? 1 : 0, possibly ? 1 : 0, SplitHint.NONE);
  }

  private void dateBox(ChainLabels[] labels) {
    if (boxFloors == null) {
      boxFloors = new int[labels.length];
      boxCeilings = new int[labels.length];
      Arrays.fill(boxCeilings, EventLabels.NEVER);
      for (int chain = 0; chain < labels.length; chain++) {
        for (int process = 0; process < context.run.processes(); process++) {
          int past = labels[chain].past().at(process, context.box.lower()[process]);
          int next = labels[chain].future().at(process, context.box.upper()[process] + 1);
          boxFloors[chain] = Math.max(boxFloors[chain], past);
          boxCeilings[chain] = Math.min(boxCeilings[chain], next);
        }
      }
    }
  }
}
