package io.cutcheck.verify.join;

import io.cutcheck.query.Lists;
import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.RowBatch;
import io.cutcheck.verify.batch.SplitHint;
import io.cutcheck.verify.formula.AggregateForms;
import io.cutcheck.verify.formula.Block;
import io.cutcheck.verify.formula.BlockExpander;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import java.util.List;

/** An aggregate inside a formula, which is a join of its own for each batch. */
final class AggregateEvaluator extends Evaluator {
  private final Totals totals;
  private final List<InnerNest> nests;
  private final boolean isClosed;

  /** If it reads no outer name: its bounds over the whole box, once they are known. */
  private long[] inBox;

  AggregateEvaluator(BlockContext context, JoinPlan plan, Aggregate aggregate) {
    super(context);
    this.totals = new Totals(aggregate.fold(), low.length);
    this.isClosed = aggregate.names().isEmpty();

    // It does not matter to "any" how often a member is found.
    Block members = aggregate.members();
    boolean expands =
        aggregate.fold() == Fold.ANY && Lists.none(members.conjuncts(), JoinFormula::hasAggregate);
    this.nests =
        (expands
                ? new BlockExpander(context::newSlot, context.meter).of(members)
                : List.of(members))
            .stream()
                .flatMap(
                    block ->
                        AggregateForms.byMap(aggregate).stream()
                            .map(part -> new InnerNest(context, plan, part, block, totals)))
                .toList();
  }

  @Override
  public void evaluate(RowBatch batch) {
    if (isClosed && inBox == null) {
      fold(context.unit());
      inBox = new long[] {low[0], high[0]};
    }
    if (isClosed && (!batch.ordered || inBox[0] == inBox[1])) {
      for (int row = 0; row < batch.size; row++) {
        set(row, inBox[0], inBox[1], SplitHint.NONE);
      }
    } else if (batch.size > 0) {
      fold(batch);
    }
  }

  private void fold(RowBatch batch) {
    context.charge(4L * batch.size);
    totals.clear(batch.size);
    nests.forEach(nest -> nest.addMembers(batch));
    totals.writeTo(this, batch.size);
  }
}
