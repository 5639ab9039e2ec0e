package io.cutcheck.verify.batch;

import io.cutcheck.verify.order.ChainLabels;
import io.cutcheck.verify.order.EventLabels;

/**
 * Where a case's cuts lie along a chain: from the last position that all of them have, to the first
 * that none has.
 */
public final class CutTimes extends Evaluator {
  private final ChainLabels chain;
  private final CaseCuts cuts;

  // The same two for the whole box.
  private int floor;
  private int ceiling = EventLabels.NEVER;

  public CutTimes(BlockContext context, ChainLabels chain) {
    super(context);
    this.chain = chain;
    this.cuts = new CaseCuts(context);
    for (int process = 0; process < context.run.processes(); process++) {
      floor = Math.max(floor, chain.past().at(process, context.box.lower()[process]));
      ceiling = Math.min(ceiling, chain.future().at(process, context.box.upper()[process] + 1));
    }
  }

  @Override
  public void evaluate(RowBatch batch) {
    cuts.load(batch);
    cuts.date(chain, batch.size);
    for (int row = 0; row < batch.size; row++) {
      low[row] = Math.max(floor, cuts.floors[row]);
      high[row] = Math.min(ceiling, cuts.ceilings[row]);
    }
  }
}
