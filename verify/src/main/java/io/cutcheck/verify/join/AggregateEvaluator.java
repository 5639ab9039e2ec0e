package io.cutcheck.verify.join;

import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.RowBatch;
import io.cutcheck.verify.batch.SplitHint;
import io.cutcheck.verify.formula.Block;
import io.cutcheck.verify.formula.BlockExpander;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Constant;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.Name;
import java.util.List;
import java.util.function.Supplier;

/** An aggregate inside a formula, which is a join of its own for each batch. */
final class AggregateEvaluator extends Evaluator {
  private final Totals totals;
  private final List<InnerNest> nests;
  private final boolean isClosed;

  /** If it reads no outer name: its bounds over the whole box, once they are known. */
  private long[] inBox;

  /** Bounds that hold whatever the outer names stand for, for a case whose members are unknown. */
  private final Supplier<long[]> outermost;

  AggregateEvaluator(BlockContext context, JoinPlan plan, Aggregate aggregate) {
    super(context);
    this.totals = new Totals(aggregate.fold(), low.length);
    this.isClosed = aggregate.names().isEmpty();
    this.outermost = Lazy.of(() -> outermostBounds(plan, aggregate));
    // It does not matter to "any" how often a member is found.
    Block members = aggregate.members();
    boolean expands =
        aggregate.fold() == Fold.ANY
            && members.conjuncts().stream().noneMatch(JoinFormula::hasAggregate);
    this.nests =
        (expands ? new BlockExpander(context.meter).of(members) : List.of(members))
            .stream().map(block -> new InnerNest(context, plan, aggregate, block, totals)).toList();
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
    for (int row = 0; row < batch.size; row++) {
      if (low[row] == Long.MIN_VALUE && high[row] == Long.MAX_VALUE) {
        set(row, outermost.get()[0], outermost.get()[1], hints[row]);
      }
    }
  }

  /** A sum over one name lies between the sums of all its negative and all its positive values. */
  private long[] outermostBounds(JoinPlan plan, Aggregate aggregate) {
    List<Name> names = aggregate.members().names();
    if (isClosed
        || aggregate.fold() != Fold.SUM
        || names.size() > 1
        || !names.containsAll(aggregate.value().names())) {
      return new long[] {Long.MIN_VALUE, Long.MAX_VALUE};
    }
    Evaluator negative = sumOfAll(plan, aggregate, Operator.MIN);
    return new long[] {negative.low[0], sumOfAll(plan, aggregate, Operator.MAX).high[0]};
  }

  private Evaluator sumOfAll(JoinPlan plan, Aggregate sum, Operator withZero) {
    Block all = new Block(sum.members().names(), List.of());
    JoinFormula value = JoinFormula.of(withZero, sum.value(), Constant.FALSE);
    var total = new AggregateEvaluator(context, plan, new Aggregate(Fold.SUM, all, value));
    total.evaluate(context.unit());
    return total;
  }
}
